"""Judges the disks at the end: they hold all that is owed, and what else is there has a reason.

The files' names and purposes are those of docs/formats.md.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from checks.promises import record
from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import History
from checks.promises.record import Census, Change, Found, JobStep, Mend, Read, StoredFile, Stream
from checks.promises.stripes import Kept, Stripes, shard_in

COPIES = 3
# Files whose size does not follow the data. Each is excused up to its own size, and what it does
# not use is no room for anything else.
FIXED_FILES = {
    re.compile(r"(.*/)?v\d+/ballast"): 8 << 20,
    re.compile(r"(.*/)?v\d+/journal\.sqlite-wal"): 4 << 20,
}
# For all the rest: indexes, derived copies, and the catalog's records.
BYTES_PER_LIVE_BYTE = 4
BYTES_PER_STEP = 1024
BYTES_PER_NODE = 1 << 20
BYTES_PER_LARGE_BYTE = 1.01  # so that there is no room to hide a leak in
OF_A_VOLUME = re.compile(r"(?:.*/)?v\d+/(?:volumes|series|cached)/(\d+)[.-].*")
CACHED = re.compile(r"(?:.*/)?v\d+/cached/.*")  # Such a file counts as no copy.
SECOND_COPY = re.compile(r"(?:.*/)?v\d+/cached/(\d+)-\d+\.second")  # of that stripe
PAGE = 4096
PINNED_PAGES = 3  # a file's last, and those of a small field that was damaged past recognition


def judge_disks(history: History, censuses: list[Census]) -> Iterator[Finding]:
    if not censuses:
        return
    owed = _Owed(history)
    files = [(census.node, file.shard) for census in censuses for file in census.files]
    shards = [(node, shard) for node, content in files if content and (shard := shard_in(content))]
    stripes = list(Stripes().kept(shards))
    yield from _aprons(stripes)
    findings = _copies(history, owed, censuses, stripes)
    if not all(census.after_cleanup for census in censuses):
        yield from (finding for finding in findings if finding.promise == Promise.SAVED)
        return
    yield from findings
    yield from _second_copies(censuses)
    yield from _space(history, censuses, COPIES * sum(owed.room.values()))
    for census in censuses:
        sealed = [stripe for stripe in stripes if census.node in stripe.disks]
        held = census.digests().union(*(stripe.volumes for stripe in sealed))
        room = sum(owed.room.get(digest, 0) for digest in held)
        yield from _space(history, [census], room)
        yield from _volumes(owed, census)
        yield from _shards(owed, census, sealed)


class _Owed:
    """The messages that were sent, by digest, as the sweep found them."""

    def __init__(self, history: History) -> None:
        finals = (history.delivered(read) for read in history.all(Read) if read.final)
        keys = {key for fields in finals for key, _ in fields}
        streams = {history.step_of[key].stream.id for key in keys if key in history.step_of}
        sent = history.messages.items()
        self.live = {digest for digest, m in sent if m.key in keys and not m.decoy}
        self.dead = history.messages.keys() - self.live
        self.room = {  # for one copy of each message of a stream that has a live step
            digest: int(len(m.grib) * _bytes_per_byte(history.streams[m.stream]))
            for digest, m in sent
            if m.stream in streams
        }
        changed = [grib for change in history.all(Change) for grib in change.messages.values()]
        changed += [grib for step in history.all(JobStep) for grib in step.messages.values()]
        changed += [grib for call in history.all(Mend) for grib in call.messages.values()]
        changed += [grib for one in history.all(record.EnsembleChange) for _, grib in one.messages]
        self.room |= {record.digest(grib): len(grib) * BYTES_PER_LIVE_BYTE for grib in changed}
        mirrored = (g for one in history.all(record.MirroredChange) for g in one.messages.values())
        self.room |= {record.digest(g): 2 * len(g) * BYTES_PER_LIVE_BYTE for g in mirrored}


def _bytes_per_byte(stream: Stream) -> float:
    return BYTES_PER_LARGE_BYTE if stream.is_large else BYTES_PER_LIVE_BYTE


def _copies(
    history: History, owed: _Owed, censuses: list[Census], stripes: list[Kept]
) -> Iterator[Finding]:
    """A stripe counts as many copies as would survive the same losses. Nothing adds to it."""
    holders, sealed = defaultdict(list), Counter[int]()
    for stripe in stripes:
        sealed |= dict.fromkeys(stripe.volumes, stripe.copies)
    freeable, copies = set[int](), Counter[int]()
    for census in censuses:
        lasting = (file for file in census.files if not CACHED.fullmatch(file.path))
        copies.update({found.digest for file in lasting for found in file.messages})
        freeable.update(digest for file in census.files for digest in _freeable(owed, file))
        for digest in census.digests():
            holders[digest].append(census.node)
    for digest, message in history.messages.items():
        nodes, stream = holders[digest], history.streams[message.stream]
        where = f"{message.key} of stream {stream.id} at {stream.site} is on {nodes}"
        where += f", and sealed as well as {sealed[digest]} copies"
        if digest in owed.live and max(copies[digest], sealed[digest]) < COPIES:
            yield Finding(Promise.SAVED, "copies are not restored", where)
        # A side stream shares pages with its main stream, and only in a pair may it expire alone.
        may_share = stream.gridspec and digest not in freeable
        if nodes and digest not in owed.room and not may_share:
            yield Finding(Promise.EXPIRY, "dead bytes stay on disk", where)


def _aprons(stripes: list[Kept]) -> Iterator[Finding]:
    for stripe in stripes:
        for disk in stripe.wrong_aprons:
            detail = f"{disk}, in the stripe of volumes {sorted(set(stripe.volumes.values()))}"
            yield Finding(Promise.EXACT, "an apron is not the start of the next shard", detail)


def _freeable(owed: _Owed, file: StoredFile) -> Iterator[int]:
    """Messages with a page that no live one uses, and that is not the file's last."""
    if pinned := _pages(_with_index(m) for m in file.messages if m.digest not in owed.dead):
        pinned.add(max(m.stop for m in file.messages) // PAGE)
    return (m.digest for m in file.messages if _pages([(m.start, m.stop)]) - pinned)


def _space(history: History, censuses: list[Census], room: int) -> Iterator[Finding]:
    used: Counter[str] = Counter()
    for census in censuses:
        for file in census.files:
            fixed = sum(size for name, size in FIXED_FILES.items() if name.fullmatch(file.path))
            used[f"{census.node}/{file.path}"] = max(0, file.disk_bytes - fixed)
    steps = sum(bool(step.parts_sent) for step in history.steps.values())
    steps += len(history.all(Change)) + len(history.all(JobStep))
    steps += sum(bool(call.messages) for call in history.all(Mend))
    steps += sum(bool(one.messages) for one in history.all(record.EnsembleChange))
    steps += 2 * len(history.all(record.MirroredChange))
    overhead = BYTES_PER_NODE + BYTES_PER_STEP * steps // len(history.run.sites)
    allowed = room + overhead * len(censuses)
    if used.total() > allowed:
        detail = (
            f"{used.total():,} bytes on {len(censuses)} disks, where {allowed:,} are allowed. "
            f"The largest: {used.most_common(3)}"
        )
        yield Finding(Promise.EXPIRY, "space does not come back", detail)


def _volumes(owed: _Owed, census: Census) -> Iterator[Finding]:
    """A message that this run did not send counts as live: it may be another run's."""
    volumes: dict[str, list[StoredFile]] = defaultdict(list)
    for file in census.files:
        if (named := OF_A_VOLUME.fullmatch(file.path)) and not SECOND_COPY.fullmatch(file.path):
            volumes[named[1]].append(file)
        dead = _pages((m.start, m.stop) for m in file.messages if m.digest in owed.dead)
        needed = _pages(_with_index(m) for m in file.messages if m.digest not in owed.dead)
        if len(dead - needed) > PINNED_PAGES:
            detail = f"{len(dead - needed)} in {census.node}/{file.path}"
            yield Finding(Promise.EXPIRY, "pages of dead messages are not freed", detail)
    for files in volumes.values():
        is_dead = all(found.digest in owed.dead for file in files for found in file.messages)
        if is_dead and all(file.shard is None for file in files):
            detail = f"{census.node}: {sorted(file.path for file in files)}"
            yield Finding(Promise.EXPIRY, "files of a volume outlive its fields", detail)


def _second_copies(censuses: list[Census]) -> Iterator[Finding]:
    """Each must be of a stripe that its site still has, and `_shards` judges that one's fields."""
    files = [(c.node.partition("-node-")[0], c.node, f) for c in censuses for f in c.files]
    kept = {(site, Path(file.path).stem) for site, _, file in files if file.shard is not None}
    for site, node, file in files:
        named = SECOND_COPY.fullmatch(file.path)
        if (named and (site, named[1]) not in kept) or "/cached-drafts/" in file.path:
            yield Finding(
                Promise.EXPIRY, "a second copy outlives its stripe", f"{node}/{file.path}"
            )


def _shards(owed: _Owed, census: Census, sealed: list[Kept]) -> Iterator[Finding]:
    """The run's stripes are small, and a small one is sealed again for any dead field."""
    for stripe in sealed:
        if dead := owed.dead.intersection(stripe.volumes):
            detail = (
                f"{len(dead)} of volumes {sorted(set(stripe.volumes.values()))} on {census.node}"
            )
            yield Finding(Promise.EXPIRY, "dead messages stay in a stripe", detail)
    paths = [file.path for file in census.files if file.shard is not None]
    if len(paths) > len(sealed):
        detail = f"{census.node} has {len(paths)}, of {len(sealed)} stripes: {sorted(paths)}"
        yield Finding(Promise.EXPIRY, "shards that are damaged or of no use stay on disk", detail)


def _with_index(found: Found) -> tuple[int, int]:
    """A message is followed by its byte index: a header, and about 4% of its length."""
    return found.start, found.stop + 256 + (found.stop - found.start) // 10


def _pages(spans: Iterable[tuple[int, int]]) -> set[int]:
    return {page for start, stop in spans for page in range(start // PAGE, -(-stop // PAGE))}
