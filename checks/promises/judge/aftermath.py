"""Judges the end: steps have expired, and the disks hold all that is owed and little else."""

from collections import Counter
from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import CLOCK_TOLERANCE, History
from checks.promises.record import Census, Healed, Read

COPIES = 3
# What a disk may hold besides live messages: indexes, derived copies, and the catalog's records.
BYTES_PER_LIVE_BYTE = 4
BYTES_PER_STEP = 1024
BYTES_PER_NODE = 16 << 20  # a node sets room aside, so that it can work on a full disk


def judge_expiry(history: History) -> Iterator[Finding]:
    for healed in history.all(Healed):
        for read in (read for read in history.all(Read) if read.final):
            for step in {history.step_of.get(key) for key, _ in history.delivered(read)}:
                overdue = step and read.start - healed.at - step.longest_lifetime
                if overdue and overdue > CLOCK_TOLERANCE:
                    yield Finding(Promise.EXPIRY, "a step does not expire", str(step), read.start)


def judge_disks(history: History, censuses: list[Census]) -> Iterator[Finding]:
    """Space is freed by the block, so only a stream without a live step must have left nothing."""
    if not censuses:
        return
    finals = (history.delivered(read) for read in history.all(Read) if read.final)
    live = {key for fields in finals for key, _ in fields}
    live_streams = {history.step_of[key].stream.id for key in live if key in history.step_of}
    copies = Counter(digest for census in censuses for digest in census.digests)
    held_bytes = 0
    for digest, message in history.messages.items():
        stream = history.streams[message.stream]
        where = f"{message.key} of stream {stream.id} at {stream.site}"
        if message.key in live and not message.decoy and copies[digest] < COPIES:
            yield Finding(Promise.SAVED, "copies are not restored", f"{copies[digest]} of {where}")
        if stream.id in live_streams:
            held_bytes += COPIES * len(message.grib)
        elif copies[digest]:
            nodes = [census.node for census in censuses if digest in census.digests]
            yield Finding(Promise.EXPIRY, "dead bytes stay on disk", f"{where} on {nodes}")
    used = sum(census.disk_bytes for census in censuses)
    overhead = BYTES_PER_NODE + BYTES_PER_STEP * len(history.steps) // len(history.run.sites)
    if used > BYTES_PER_LIVE_BYTE * held_bytes + overhead * len(censuses):
        detail = f"{used:,} bytes on disk, for {held_bytes:,} in the copies of live streams"
        yield Finding(Promise.EXPIRY, "space does not come back", detail)
