"""A seeded schedule of faults: one at a time in each site and one on the links, side by side.

A site recovers before its next fault, and finishes repair before one that destroys data.
"""

import random
import time
import traceback
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.promises.faults.bays import with_disk_faults
from checks.promises.faults.blow import GATEWAYS, MACHINE, MEMBER, NODE, Aim, Blow, Kind, NoRecovery
from checks.promises.faults.flash import FLASH_FAULTS
from checks.promises.faults.kinds import LAST_FAULTS, LINK_FAULTS, SITE_FAULTS
from checks.promises.faults.rig import Rig
from checks.promises.faults.second_copies import COPY_FAULTS
from checks.promises.health import RECOVERY, await_no_complaint
from checks.promises.record import Fault, Recorder, Workload
from checks.promises.workload.clients import Clients, Target, expver_of

KINDS = [kind.name for kind in SITE_FAULTS + LINK_FAULTS + LAST_FAULTS]
SITE_REST = 1.0  # mean seconds between faults of a site, so that they meet its recoveries
LINK_REST = 8.0  # mean seconds between faults of links, in which sites hear from each other
FIRST_STREAM = 2400  # of those that faults write, past any of the workload's
# These write at the site that they strike, which a maintenance would refuse.
WRITING = ("hung-third-disk", "lose-fields", "fill-site", "old-site")


def kinds_for(workload: Workload, kinds: Collection[str]) -> list[str]:
    return [kind for kind in kinds if workload == "plain" or kind not in WRITING]


class Schedule:
    def __init__(
        self, rig: Rig, recorder: Recorder, seed: int, kinds: Collection[str], crowd: bool = False
    ) -> None:
        self._crowd = crowd
        self._rig, self._recorder, self._seed, self._kinds = rig, recorder, seed, kinds
        target = Target(str(rig.cluster.folder))
        self._clients = Clients(target, recorder, expver_of(seed), first_stream=FIRST_STREAM)

    def run(self, seconds: float) -> None:
        """Returns with every fault undone."""
        deadline = time.monotonic() + seconds
        lanes = [*self._rig.cluster.config.sites, None]
        with ThreadPoolExecutor(len(lanes)) as threads:
            list(threads.map(lambda site: self._run_lane(site, deadline), lanes))

    def run_last(self) -> None:
        dice = random.Random(f"{self._seed}/faults/last")
        for kind in LAST_FAULTS:
            try:
                if kind.name in self._kinds:
                    self._strike(kind, None, dice)
            except NoRecovery as error:
                self._recorder.trouble(f"a site did not recover from {kind.name}: {error}")

    def _run_lane(self, site: str | None, deadline: float) -> None:
        """The faults of one site or, with None, of the links."""
        dice = random.Random(f"{self._seed}/faults/{site}")
        last = "the start"
        in_sites = with_disk_faults(SITE_FAULTS) if self._rig.disks > 1 else SITE_FAULTS
        in_sites = in_sites + FLASH_FAULTS * self._rig.flash + COPY_FAULTS * self._crowd
        try:
            for kind in self._shuffled(in_sites if site else LINK_FAULTS, dice):
                time.sleep(dice.uniform(0.5, 1.5) * (SITE_REST if site else LINK_REST))
                if site:
                    self._await_recovery(site, repaired=kind.destroys)
                if time.monotonic() > deadline:
                    return
                last = self._strike(kind, site, dice)
        except NoRecovery as error:
            self._recorder.trouble(f"{site} did not recover in {RECOVERY:g} s from {last}: {error}")
        except Exception:
            self._recorder.trouble(f"the faults of {site} failed:\n{traceback.format_exc()}")

    def _shuffled(self, kinds: list[Kind], dice: random.Random) -> Iterator[Kind]:
        """Each kind once, before any comes again."""
        embedded = any(site.sqlite for site in self._rig.cluster.config.sites.values())
        possible = [
            kind
            for kind in kinds
            if kind.name in self._kinds
            and kind.catalog in (None, "embedded" if embedded else "etcd")
            and (self._rig.network or not kind.needs_isolation)
            and self._aims(kind)
        ]
        while possible:
            yield from dice.sample(possible, len(possible))

    def _strike(self, kind: Kind, site: str | None, dice: random.Random) -> str:
        site = site or dice.choice(list(self._rig.lakes))
        aim, machine, catalog = dice.choice(self._aims(kind)), None, None
        if aim is MACHINE:
            machine = self._rig.machine_of(dice.choice(self._rig.cluster.names(site, "node")))
            aim = self._as_aim(machine, site)
        if "catalog" in aim and (sqlite := self._rig.cluster.config.sites[site].sqlite):
            aim, catalog = aim | GATEWAYS | {"catalog": None}, Path(sqlite).parent
        victims = machine or self._draw(aim, site, dice)
        outage = kind.is_outage(aim) or (not kind.mild and self._leaves_one_machine(site, victims))
        blow = Blow(self._rig, self._clients, random.Random(dice.random()), site, victims, catalog)
        print(f"{time.strftime('%T')} {kind.name} at {site}: {' '.join(victims)}", flush=True)
        start = time.monotonic()
        try:
            kind.cause(blow)
        finally:
            targets, end = [site, *blow.victims], time.monotonic()
            self._recorder.add(
                Fault(
                    kind=kind.name,
                    targets=targets,
                    start=start,
                    end=end,
                    outage=outage,
                    destroys=kind.destroys,
                    leaves_calls=blow.leaves_calls,
                )
            )
        return f"{kind.name} of {', '.join(blow.victims)}"

    def _aims(self, kind: Kind) -> list[Aim]:
        return [aim for aim in kind.aims if aim is not MACHINE or self._rig.machines != "apart"]

    def _as_aim(self, machine: list[str], site: str) -> Aim:
        """The gateways are all on one machine, and the catalog or a member of it is with them."""
        has_gateways = self._rig.cluster.names(site, "gateway")[0] in machine
        return GATEWAYS | MEMBER if has_gateways else NODE

    def _leaves_one_machine(self, site: str, victims: list[str]) -> bool:
        """A change must be on the nodes of two."""
        left = set(self._rig.cluster.names(site, "node")).difference(victims)
        return len({self._rig.machine_of(name)[0] for name in left}) < 2

    def _draw(self, aim: Aim, site: str, dice: random.Random) -> list[str]:
        victims = []
        for role, count in aim.items():
            names = self._candidates(role, site, dice)
            victims += dice.sample(names, count) if count else names
        return victims

    def _candidates(self, role: str, site: str, dice: random.Random) -> list[str]:
        cluster = self._rig.cluster
        if role == "site":
            return [other for other in self._rig.lakes if other != site]
        if role == "flash":
            return [disk.name for _, disk in cluster.config.sites[site].disks() if disk.flash]
        if role == "neighbour":
            node = dice.choice(cluster.names(site, "node"))
            return [one.disk.name for one in cluster.config.disks_named(node)]
        return cluster.disks(site) if role == "disk" else cluster.names(site, role)

    def _await_recovery(self, site: str, *, repaired: bool) -> None:
        def complain() -> str | None:
            for name in self._rig.dead(site):
                tail = self._rig.cluster.processes.log_tail(name, 12)
                raise NoRecovery(f"{name} has exited:\n{tail}")
            return self._rig.complaint(site, repaired=repaired)

        def complain_twice() -> str | None:
            """A gateway may need a heartbeat or two to learn that there is work to do."""
            if (complaint := complain()) or not repaired:
                return complaint
            time.sleep(self._rig.cluster.config.settings.silence)
            return complain()

        if complaint := await_no_complaint(complain_twice):
            raise NoRecovery(complaint)
