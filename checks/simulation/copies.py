"""Counts each field's copies every second, which only a simulator can do at one instant.

The promise check's judge sees the disks once, at the end. These rules hold all along.
"""

import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from checks.promises.census import messages_in
from checks.promises.judge.disks import COPIES, OF_A_VOLUME
from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import History, Step
from checks.promises.record import Fault, Loss, Write
from checks.promises.stripes import SUFFIX, Kept, Shard, Stripes, shard_in
from checks.simulation.faults import DESTROYING, STOPPING_WRITES, WRITING_TO_DISKS
from checks.simulation.machine.scheduler import world
from cubelake.local import LocalCluster

PAUSE = 1.0
LATE_WRITE = 30.0  # seconds after its client gave up, in which a write may still reach a disk
FILE_CLOCK_GRAIN = 20_000_000  # nanoseconds in which a second change may leave the same time


class Place(NamedTuple):
    disk: str
    volume: str


class Count(NamedTuple):
    at: float
    files: dict[Place, tuple[int, ...]]  # the digests of the messages in each
    stripes: list[Kept]

    def places(self) -> dict[int, Counter[Place]]:
        """A stripe makes a volume's copies up to as many as it is worth, and never adds to them."""
        places: dict[int, Counter[Place]] = defaultdict(Counter)
        for place, digests in self.files.items():
            for digest in digests:
                places[digest][place] += 1
        for stripe in self.stripes:
            for digest, volume in stripe.volumes.items():
                has = sum(place.volume == str(volume) for place in places[digest])
                places[digest].update(
                    Place(f"shards {n}", str(volume)) for n in range(has, stripe.copies)
                )
        return places


class Watch:
    def __init__(self, cluster: LocalCluster) -> None:
        self._folder = cluster.folder / "data"
        self._counts: dict[str, list[Count]] = {site: [] for site in cluster.config.sites}
        self._known: dict[str, tuple[tuple[int, int], Any]] = {}
        self._stripes = Stripes()
        self._stopped = False
        self._count()

    def stop(self) -> None:
        self._stopped = True

    def judge(self, history: History) -> Iterator[Finding]:
        for site, counts in self._counts.items():
            yield from _Site(history, site).judge(counts)

    def _count(self) -> None:
        for site, counts in self._counts.items():
            files: dict[Place, tuple[int, ...]] = defaultdict(tuple)
            shards: list[tuple[str, Shard]] = []
            for node in self._folder.glob(f"{site}-node-*"):
                for folder, _, names in os.walk(node):
                    disk = os.path.relpath(folder, self._folder).partition("/v1")[0]
                    for path in (f"{folder}/{name}" for name in names):
                        if not (named := OF_A_VOLUME.fullmatch(path)):
                            continue
                        if not path.endswith(SUFFIX):
                            files[Place(disk, named[1])] += self._parsed(path, _digests)
                        elif shard := self._parsed(path, shard_in):
                            shards.append((disk, shard))
            counts.append(Count(world.now, files, list(self._stripes.kept(shards))))
        if not self._stopped:
            world.after(PAUSE, self._count)

    def _parsed(self, path: str, parse: Callable[[bytes], Any]) -> Any:
        status = os.stat(path)
        version = status.st_ino, status.st_ctime_ns
        if (known := self._known.get(path)) and known[0] == version:
            return known[1]
        parsed = parse(Path(path).read_bytes())
        if status.st_ctime_ns < time.time_ns() - FILE_CLOCK_GRAIN:  # the real clock
            self._known[path] = version, parsed
        return parsed


def _digests(content: bytes) -> tuple[int, ...]:
    return tuple(found.digest for found in messages_in(content))


class _Site:
    def __init__(self, history: History, site: str) -> None:
        self._faults = [fault for fault in history.all(Fault) if fault.may_be_inside(site)]
        destroyed = {key for loss in history.all(Loss) for key in loss.keys}
        self._steps = {
            digest: history.step_of[message.key]
            for digest, message in history.messages.items()
            if not (message.decoy or message.key in destroyed)
            and history.streams[message.stream].site == site
        }
        self._writes: dict[Step, list[Write]] = defaultdict(list)
        for write in history.all(Write):
            for sequence in write.sequences:
                self._writes[history.step(write.stream, sequence)].append(write)

    def judge(self, counts: list[Count]) -> Iterator[Finding]:
        undisturbed = counts[0].at, counts[0].places()  # the first count since the last fault
        for (then, before), (now, after) in pairwise((c.at, c.places()) for c in counts):
            faults = [f for f in self._faults if f.start < now and then - 2 * PAUSE < f.end]
            tampered = any(fault.kind in WRITING_TO_DISKS for fault in faults)
            if any(now < fault.end + PAUSE for fault in faults if fault.kind in STOPPING_WRITES):
                undisturbed = now, after
            for digest, step in self._steps.items():
                if step.visible < then and not step.may_have_expired(now):
                    broken = [
                        *self._removed(before[digest], after[digest], tampered),
                        *self._unrepaired(step, before[digest], then, now),
                        *self._stored_twice(step, after[digest], undisturbed, digest, now),
                    ]
                    for rule in broken:
                        detail = f"{step}: {dict(before[digest])}, then {dict(after[digest])}"
                        yield Finding(Promise.SAVED, rule, detail, now)

    def _removed(self, old: Counter[Place], new: Counter[Place], tampered: bool) -> Iterator[str]:
        """A fault leaves at least one copy. An upload that failed leaves some that do not count."""
        one_upload = len({place.volume for place in old}) == 1
        if old and not new:
            yield "the last copy of a live field is gone"
        elif one_upload and not tampered and len(new) < min(len(old), COPIES):
            yield "the lake removes a copy that a live field needs"

    def _unrepaired(
        self, step: Step, old: Counter[Place], then: float, now: float
    ) -> Iterator[str]:
        """A fault that destroys data begins only once the site says that repair is finished."""
        if len({place.disk for place in old}) < COPIES:
            for earlier, fault in pairwise(self._faults):
                if (
                    fault.kind in DESTROYING
                    and step.visible < earlier.end < then < fault.start < now
                ):
                    yield "the status shows nothing to repair, and a field is short of copies"

    def _stored_twice(
        self,
        step: Step,
        new: Counter[Place],
        undisturbed: tuple[float, dict[int, Counter[Place]]],
        digest: int,
        now: float,
    ) -> Iterator[str]:
        """Each upload stores it again. Repair must not, unless a fault took its first record."""
        since, at_first = undisturbed
        if any(copies > 1 and not at_first[digest][place] for place, copies in new.items()):
            writes = self._writes[step]
            if not any(w.start < now and since < w.end + LATE_WRITE for w in writes):
                yield "repair stores a field twice"
