"""Losses beyond what the promises assume. The lake cannot undo them, but must tell the truth.

Each writes streams of its own, which no other client reads before the sweep.
"""

import contextlib
import os
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from checks.promises.census import messages_in
from checks.promises.faults.blow import Blow, NoRecovery
from checks.promises.health import await_no_complaint
from checks.promises.record import Found, Look, Loss, Rollback, digest
from checks.promises.stripes import SUFFIX, Stripes, shard_in
from checks.promises.workload.fields import PARAMS
from checks.promises.workload.readers import Verb, read, whole_stream
from checks.promises.workload.subscribers import live_once, poll
from checks.promises.workload.writers import KEPT, Writer

STEPS = range(1, 5)
WAYS_TO_READ: list[tuple[Verb, bool]] = [("extract", True), ("download", True), ("extract", False)]
SMALL_FILE = 3 << 20  # any that holds those steps
STATUS_LAG = 5.0  # seconds after which the status must show what a request has found


def lose_fields(blow: Blow) -> None:
    """Every copy of some fields of one stream. Its owner then sends the stream again."""
    harmed = new_writer(blow)
    own = harmed.stream
    sound = new_writer(blow, generation=own.generation, realization=own.realization + 100)
    for writer in (harmed, sound):
        send(writer, STEPS)
    if blow.dice.random() < 0.5:  # Then it is mostly sealed.
        time.sleep(2 * blow.rig.cluster.config.settings.seal_after)
    await_site(blow, repaired=True)
    _destroy(blow, harmed)
    await_site(blow, repaired=False)

    selection = whole_stream(harmed.progress, STEPS)
    selection.realizations, selection.site = [own.realization, sound.stream.realization], blow.site

    def read_both() -> None:
        for verb, allowed in blow.dice.sample(WAYS_TO_READ, len(WAYS_TO_READ)):
            read(blow.clients, blow.dice, verb, selection, allow_partial=allowed, entry=blow.site)

    if blow.dice.random() < 0.7:  # or else the lake may not know of the loss when it is mended
        read_both()
        time.sleep(STATUS_LAG)
        with blow.clients.calling(look := Look(after_loss_in=own.id)):
            look.note(blow.clients.lakes[blow.site].status(blow.site))
    send(harmed, STEPS)
    read_both()


def _destroy(blow: Blow, writer: Writer) -> None:
    """Overwrites a field under the running nodes, or cuts or deletes its files in their absence."""
    cluster, how = blow.rig.cluster, blow.dice.choice(["overwrite", "cut", "delete"])
    keys = {
        digest(message): key
        for sequence in STEPS
        for key, message in zip(
            writer.stream.keys(sequence), writer.messages(sequence), strict=True
        )
    }
    doomed, began = blow.dice.choice(list(keys)), time.monotonic()
    (cluster.pause if how == "overwrite" else cluster.kill)(*blow.victims)
    left = destroy(blow.disks, doomed, how)
    blow.clients.recorder.add(Loss(began, [key for d, key in keys.items() if d not in left]))
    (cluster.resume if how == "overwrite" else blow.rig.start)(*blow.victims)


def destroy(disks: list[Path], field: int, how: str) -> set[int]:
    """Every copy of the field with that digest. Returns the digests of the fields that survive.

    Its neighbours may go with it. A write that was tried twice leaves a field in two volumes, and
    the files do not say which one the catalog names. So what goes from one goes from the other too.
    """
    doomed, with_stripe = {field}, set[int]()
    held = list(stored(disks))
    while doomed:
        aims = [(path, found) for path, found in held if found.digest in doomed]
        # All of a stripe goes, even while the copies that it has replaced are still there.
        shards = {path for path, _ in aims if path.suffix == SUFFIX}
        with_stripe |= {found.digest for path, found in held if path in shards}
        for path, found in aims:
            _damage(path, found, how)
        before, held = held, list(stored(disks))
        left = {found.digest for _, found in held} - with_stripe
        doomed = left & {digest for digest, _ in _in_volumes(before) - _in_volumes(held)}
    return left


def _in_volumes(held: list[tuple[Path, Found]]) -> set[tuple[int, str]]:
    return {(found.digest, path.stem) for path, found in held if path.parent.name == "volumes"}


def _damage(path: Path, found: Found, how: str) -> None:
    if how == "overwrite":
        with path.open("r+b") as file:
            file.seek(found.start)
            file.write(bytes(found.stop - found.start))
    elif how == "cut":
        os.truncate(path, found.start + 100)
    else:
        for sibling in sorted(path.parent.glob(f"{path.stem}.*")):
            sibling.unlink(missing_ok=True)


def stored(disks: list[Path]) -> Iterator[tuple[Path, Found]]:
    """A sealed message lies in all of each shard of its stripe."""
    shards = {}
    for path in sorted(path for disk in disks for path in disk.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and path.stat().st_size < SMALL_FILE:
                if path.suffix != SUFFIX:
                    yield from ((path, found) for found in messages_in(path.read_bytes()))
                elif shard := shard_in(path.read_bytes()):
                    shards[str(path)] = shard
    for stripe in Stripes().kept(shards.items()):
        for name in stripe.disks:
            start, stop = shards[name].start, shards[name].start + len(shards[name].body)
            yield from ((Path(name), Found(one, start, stop)) for one in stripe.volumes)


def old_site(blow: Blow) -> None:
    """All of it goes back to a snapshot, behind a subscriber that has heard later steps."""
    writer = new_writer(blow)
    send(writer, STEPS)
    blow.back_up()
    send(writer, range(STEPS.stop, 2 * STEPS.stop))
    blow.rig.cluster.kill(*blow.victims)
    blow.restore()
    blow.clients.recorder.add(Rollback(time.monotonic(), writer.stream.id, head=STEPS[-1]))
    blow.rig.start(*blow.victims)
    await_site(blow, repaired=False)
    time.sleep(STATUS_LAG)  # for the other sites to dial it
    for listen in (poll, live_once) * 3:
        listen(blow.clients, blow.dice, writer.progress, writer.progress.saved, None)


def new_writer(blow: Blow, *, bulky: bool = False, **plan: Any) -> Writer:
    progress = blow.clients.open_stream(blow.site, list(PARAMS), **plan)
    progress.bulky = bulky
    return Writer(blow.clients, progress, blow.dice, KEPT)


def send(writer: Writer, sequences: range) -> None:
    for sequence in sequences:
        if complaint := await_no_complaint(partial(writer.save_once, sequence)):
            raise NoRecovery(complaint)


def await_site(blow: Blow, *, repaired: bool) -> None:
    time.sleep(blow.rig.cluster.config.settings.silence)
    if complaint := await_no_complaint(lambda: blow.rig.complaint(blow.site, repaired=repaired)):
        raise NoRecovery(complaint)
