"""The fast player: real gateways, catalogs, nodes and client, in the simulator.

Import it only after `install`. Each history has a new lake in a fork, so it repeats exactly.
"""

import logging
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from checks.histories.calls import Call, parse
from checks.histories.findings import Disagreement, Verdict
from checks.histories.playing import play
from checks.histories.stage import Stage
from checks.simulation import stand_ins
from checks.simulation.forks import Outcome, in_forks
from checks.simulation.machine import install
from checks.simulation.machine.scheduler import Process, Thread, world
from checks.simulation.rig import Cluster
from checks.simulation.servers import Logs

WARM_UP = "ingest site=orca; copy site=lynx; ingest site=orca replace; withdraw days=1; reinstate"
LONGEST = 100_000.0  # simulated seconds


class SimulatedStage(Stage):
    period = 600.0
    margin = 60.0

    def is_late(self, waits: int) -> bool:
        """Code takes no time here, so only a call that hangs can make a history late."""
        if super().is_late(waits):
            raise Disagreement("a call or a read takes minutes")
        return False

    def wait(self, waits: int) -> None:
        """Every process sleeps through most of it, since idle heartbeats would take long."""
        world.now = world.now + self._end_of(waits) - time.time()
        time.sleep(12)


class Simulator:
    def __init__(self, jobs: int) -> None:
        self.jobs = jobs
        stand_ins.put_in_place()
        logging.basicConfig(handlers=[logging.NullHandler()], level=logging.CRITICAL, force=True)
        with tempfile.TemporaryDirectory() as folder:  # so that no fork loads anything
            _play(0, parse(WARM_UP), Path(folder))
        install.freeze_for_real()

    def play(self, histories: list[tuple[int, list[Call]]]) -> Iterator[tuple[int, Verdict]]:
        """Each verdict with its history's place in the list, as they end."""

        def simulate(at: int, folder: Path) -> Any:
            outcome = Outcome(at, "", [])
            vars(outcome)["verdict"] = _play(*histories[at], folder)
            return outcome

        for outcome in in_forks(simulate, range(len(histories)), self.jobs, None):
            died = Verdict(histories[outcome.seed][1], "the player died", outcome.report)
            yield outcome.seed, vars(outcome).get("verdict", died)


def _play(seed: int, history: list[Call], folder: Path) -> Verdict:
    world.dice.seed(seed)
    random.seed(seed)
    cluster, verdicts = Cluster(folder / "lake", Logs()), []

    def operate() -> None:
        cluster.folder.mkdir()
        shape = SimulatedStage.shape()
        shape["settings"]["sealing"] = False
        cluster.configure(**shape, nodes=1, copies=1)
        cluster.start(*cluster.names())
        verdicts.append(play(SimulatedStage(cluster), history, seed))
        for name in cluster.names():
            cluster.processes.find(name).kill()

    operator = Thread(Process("operator"), operate)
    world.run(operator, until=world.now + LONGEST)
    if world.crashes:
        return Verdict(history, "a thread crashed", "\n".join(world.crashes))
    return verdicts[0] if verdicts else Verdict(history, "a call never ends", operator.stack())
