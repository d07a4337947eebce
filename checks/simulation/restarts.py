"""One site loses its power, and starts with disks that are dead, emptied, set back or swapped.

Any disk may be harmed, and so may every holder of the log. Only some trace of the last entry is
left, perhaps on a dead disk that holds no log.
The site must never go on without an acknowledged step, and must not wait without cause.
"""

import contextlib
import logging
import random
import shutil
import sqlite3
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from checks.promises.faults import disks
from checks.promises.health import await_no_complaint
from checks.promises.record import Key, date_text
from checks.promises.setups import folder_of
from checks.promises.workload.fields import PARAMS, SHARED_KEYS, make_field
from checks.simulation.forks import Outcome
from checks.simulation.machine.scheduler import Process, Thread, world
from checks.simulation.rig import SimulatedRig
from checks.simulation.run import collect_garbage
from checks.simulation.servers import Logs
from checks.simulation.waits import POINT
from cubelake import CubelakeError
from cubelake.catalog.stores.sqlite import SqliteStore
from cubelake.config import DiskConfig, save_config
from cubelake.grib import codes

log = logging.getLogger(__name__)
SITE = "orca"
DISK = "-disk"  # At a site with flash, it ends each disk's name.
REPAIR_AFTER = 6.0  # seconds, after which a silent holder is replaced too
SERVES_WITHIN = 40.0  # seconds from its start
SHAPES = [(6, 1), (8, 1), (3, 3), (6, 2)]  # machines, and the disks of each
FLASH_SHAPES = [(3, 3), (4, 2), (5, 2), (7, 2)]


def _field(day: int) -> bytes:
    key = Key(generation=1, realization=1, param=PARAMS[0], day=day)
    return make_field("0001", key, "regular", "grid_simple", np.random.default_rng(day))


class Trial:
    def __init__(self, rig: SimulatedRig, seed: int) -> None:
        self.story: list[str] = []
        self.broken: list[str] = []
        self.faults = Counter[str]()
        self._rig, self._dice = rig, random.Random(f"{seed}/restart")
        self._flash: set[str] = set()  # the first node of each machine, if the rig has flash
        self._first_cells: list[float] = []  # of each acknowledged step
        self._holders: list[set[str]] = []  # each set that status has shown since the snapshot
        self._may_lack_bytes = False  # Two disks or more were emptied or set back.

    def run(self) -> None:
        self._start_site()
        is_cut = threading.Event()
        writer = threading.Thread(target=self._write_until, args=[is_cut])
        writer.start()
        time.sleep(2)
        self._take_snapshots()
        stopped = self._disturb()
        is_cut.set()
        for name in filter(self._rig.cluster.pid, self._rig.cluster.names()):
            self._rig.servers.cut_power(name)
        writer.join()
        if not self._nodes_have_whole_log():
            self._fail("the nodes lack part of the log", "before any disk was harmed")
        self._restart(stopped)

    def _start_site(self) -> None:
        rig, dice = self._rig, self._dice
        machines, disks_each = dice.choice(FLASH_SHAPES if rig.flash else SHAPES)
        shape = {"sites": [SITE], "nodes": machines * disks_each, "gateways": 2}
        config = rig.cluster.configure(**shape, settings={"repair_after": REPAIR_AFTER}).config
        for number, node in enumerate(config.sites[SITE].nodes):
            node.host = node.domain = f"127.0.0.{number // disks_each + 1}"
            if rig.flash:
                Path(node.data).mkdir(parents=True)
                disk = DiskConfig(node.name + DISK, f"{node.data}/disk-1")
                node.disks, node.data, disk.flash = [disk], "", not number % disks_each
                self._flash |= {node.name} if disk.flash else set()
        save_config(config, rig.cluster.config_path)
        self.story.append(f"{machines} machines of {disks_each} disks")
        rig.up()
        time.sleep(2)
        assert not await_no_complaint(lambda: rig.complaint(SITE, repaired=True))
        self._nodes = rig.cluster.names(SITE, "node")
        self._store = Path(config.sites[SITE].sqlite or "").parent

    def _take_snapshots(self) -> None:
        self._note_holders()
        self._rig.cluster.pause(*self._rig.cluster.names())
        for folder in (self._store, *map(self._folder, self._nodes)):
            self._rig.snapshot(folder, self._backup(folder))
        self._rig.cluster.resume(*self._rig.cluster.names())

    def _disturb(self) -> list[str]:
        """Stops some holders, or has others named, while the writer goes on."""
        rig, dice = self._rig, self._dice
        stopped = self._draw("stopped before", sorted(self._holders[0]), [0, 0, 1, 2, 3])
        rig.cluster.kill(*stopped)
        if wishes := self._draw("named in the config", self._nodes, [0, 0, 3]):
            config = rig.cluster.config
            config.sites[SITE].log = wishes
            save_config(config, rig.cluster.config_path)
            rig.reload(SITE)
        for _ in range(dice.choice([5, 20, 100])):
            time.sleep(0.1)
            self._note_holders()
        return stopped

    def _restart(self, stopped: list[str]) -> None:
        rig, dice = self._rig, self._dice
        holders = set[str]().union(*self._holders)
        reach = {name: max(set().union(*self._journal(name)), default=0) for name in self._nodes}
        latest = {name for name in self._nodes if reach[name] == max(reach.values())}
        witness = dice.choice(sorted(dice.choice([latest, latest - holders or latest])))
        others = [name for name in self._nodes if name != witness]
        self.story.append(f"holders {[*map(sorted, self._holders)]}, last entry on {witness}")
        has_store = False
        if self._draw("store set back", ["the store"], [0, 1]):
            rig.roll_back(self._backup(self._store), self._store)
        elif self._draw("store lost", ["the store"], [0, 0, 1]):
            disks.wipe(self._store)
        else:
            has_store = True
        set_back = self._draw("set back", others, [0, 1, 3, len(others), len(others)])
        for folder in map(rig.disk, set_back):
            rig.roll_back(self._backup(folder), folder)
        emptied = self._draw("emptied", others, [0, 0, 1, 2])
        for name in emptied:
            disks.wipe(rig.disk(name))
        self._may_lack_bytes = len({*set_back, *emptied}) >= 2
        aims = dice.choice([self._nodes, [witness], sorted({*self._nodes} - holders)])
        dead = self._draw("dead", aims, [1, 1, 2])
        if swapped := self._draw("swapped with a dead one", others if dead else [], [0, 0, 0, 1]):
            folders = list(map(rig.disk, sorted({dead[0], *swapped})))
            disks.rotate(folders, spare=self._backup(Path("spare")))
            dead[0] = swapped[0]

        # Only harm to every running holder may take the log, whatever the journals say.
        logging_all = [some & self._flash or some for some in self._holders]
        is_spared = all(some.difference(stopped, set_back, emptied) for some in logging_all)
        has_log = is_spared or self._nodes_have_whole_log()
        if (
            never_restored := not (set_back or self.faults["store set back"])
            and dice.random() < 0.7
        ):
            config = rig.cluster.config
            config.settings = replace(config.settings, never_restored=True)
            save_config(config, rig.cluster.config_path)
        rig.start(*(name for name in rig.cluster.names() if name not in dead))
        is_whole = len(holders.intersection(emptied)) < 2 and (has_store or has_log)
        needs_none = never_restored and holders.isdisjoint(dead + emptied) and not swapped
        self._try_a_step(must_serve=is_whole and (needs_none or not dead))
        rig.start(*dead)
        self._try_a_step(must_serve=is_whole)
        if not self._may_lack_bytes and (complaint := await_no_complaint(self._read_all)):
            self._fail("an acknowledged step cannot be read", complaint)

    def _journal(self, node: str) -> tuple[set[int], set[int], set[int]]:
        """Returns the indexes of its entries, checkpoints and floors. It opens only a copy."""
        found: dict[str, set[int]] = {"entry": set(), "checkpoint": set(), "floor": set()}
        with tempfile.TemporaryDirectory() as folder:
            for path in self._folder(node).rglob("v1/journal.sqlite*"):
                shutil.copy(path, folder)
            if (copy := Path(folder, "journal.sqlite")).exists():
                with contextlib.closing(sqlite3.connect(copy)) as database:
                    for kind, index in database.execute("SELECT kind, number FROM records"):
                        found.setdefault(kind, set()).add(index)
        return found["entry"], found["checkpoint"], found["floor"]

    def _nodes_have_whole_log(self) -> bool:
        """Whether the disks have a checkpoint, and every later entry that any has heard of."""
        kinds = zip(*map(self._journal, self._nodes), strict=True)
        entries, checkpoints, floors = (set[int]().union(*kind) for kind in kinds)
        last = max(entries | floors, default=0)
        return bool(checkpoints) and entries.issuperset(range(max(checkpoints) + 1, last + 1))

    def _has_bytes_of(self, day: int) -> bool:
        folders = map(self._folder, self._nodes)
        paths = (path for folder in folders for path in folder.rglob("v1/volumes/*.data"))
        return any(_field(day) in path.read_bytes() for path in paths)

    def _try_a_step(self, *, must_serve: bool) -> None:
        give_up = time.monotonic() + SERVES_WITHIN
        while (refusal := self._write()) and time.monotonic() < give_up:
            time.sleep(1)
        if (
            refusal
            and must_serve
            and self._may_lack_bytes
            and not self._has_bytes_of(len(self._first_cells))
        ):
            # A step that was saved just before the cut cannot be compared with its destroyed
            # copies. Then the one after it must be taken, and its sequence must prove that.
            refusal = self._write(skip=1)
        self.story.append(f"it waits: {refusal}" if refusal else "it serves")
        self.faults["starts that wait" if refusal else "starts that serve"] += 1
        if refusal and must_serve:
            self._fail("the site waits without cause", refusal)

    def _write_until(self, is_cut: threading.Event) -> None:
        while not is_cut.is_set():
            self._write()
            time.sleep(0.1)

    def _write(self, skip: int = 0) -> str | None:
        """Sends the next step, or a later one. Returns why it was refused, if it was."""
        day = len(self._first_cells) + skip
        field = _field(day)
        try:
            sequence = self._rig.lakes[SITE].ingest([field]).steps[0].sequence
        except CubelakeError as error:
            return str(error)
        self._first_cells += [np.nan] * skip + [codes.decode(field)[0]]
        if sequence != day + 1:
            self._fail("an acknowledged step is lost", f"step {day + 1} got sequence {sequence}")
        return None

    def _read_all(self) -> str | None:
        dates = f"{date_text(0)}/to/{date_text(len(self._first_cells) - 1)}"
        request = SHARED_KEYS | {"expver": "0001", "param": PARAMS[0], "date": dates}
        try:
            [series] = self._rig.lakes[SITE].extract(request, feature=POINT).series()
        except CubelakeError as error:
            return str(error)
        if not np.array_equal(series.values.ravel(), self._first_cells, equal_nan=True):
            self._fail("a value is wrong", dates)
        return None

    def _note_holders(self) -> None:
        with contextlib.suppress(CubelakeError):
            named = self._rig.lakes[SITE].status()["catalog"]["log_holders"]
            holders = {name.removesuffix(DISK) for name in named}
            self._holders += [] if holders in self._holders else [holders]

    def _draw(self, fault: str, among: list[str], counts: list[int]) -> list[str]:
        if drawn := self._dice.sample(among, min(len(among), self._dice.choice(counts))):
            self.faults[fault] += 1
            self.story.append(f"{fault}: {', '.join(drawn)}")
            log.info(self.story[-1])
        return drawn

    def _folder(self, node: str) -> Path:
        return folder_of(self._rig.cluster.config, node)

    def _backup(self, folder: Path) -> Path:
        return self._rig.cluster.folder / "backups" / folder.name

    def _fail(self, rule: str, detail: str) -> None:
        self.broken.append(rule)
        self.story.append(f"{rule}: {detail}")


def restart_site(seed: int, folder: Path, *, flash: bool = False) -> Outcome:
    """Once in a process."""
    world.dice.seed(seed)
    random.seed(seed)
    SqliteStore.is_remote = bool(seed % 2)
    tempfile.tempdir = str(folder)
    logs, began = Logs(), world.now
    logging.basicConfig(level=logging.INFO, handlers=[logs], force=True)
    trial = Trial(SimulatedRig(folder / "lake", logs, machines="apart", flash=flash), seed)
    collect_garbage()
    world.run(Thread(Process("operator"), trial.run))
    logs.save(folder / "logs")
    broken = sorted(set(trial.broken)) + (["a thread crashed"] if world.crashes else [])
    report = "\n".join([*trial.story, *world.crashes])
    return Outcome(seed, report, broken, trial.faults, seconds=world.now - began)
