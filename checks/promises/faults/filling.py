"""A site that its own fields fill up. It must get back the space of those that expire."""

import time

from checks.promises.faults import disks
from checks.promises.faults.blow import Blow, NoRecovery
from checks.promises.faults.disasters import await_site, new_writer, send, stored
from checks.promises.health import await_no_complaint, site_status
from checks.promises.record import digest
from checks.promises.workload.readers import read, whole_stream
from checks.promises.workload.writers import KEPT, Writer

ROOM = 10 << 20  # for ingest on each node, at least. One may have to hold all of the runs.
RUNS, STEPS, KEPT_EVERY = 2, range(1, 17), 4
LIFETIME = 60  # seconds, of the other steps
MOST_STEPS = 1000


def fill_site(blow: Blow) -> None:
    """Kept steps share their stripes with those that expire, so it takes room to free any."""
    rig, lake = blow.rig, blow.clients.lakes[blow.site]
    await_site(blow, repaired=True)
    _leave_little_room(blow)

    runs = [new_writer(blow, bulky=True) for _ in range(RUNS)]
    brief = {digest(message) for run in runs for message in _send_mostly_brief_steps(run)}
    expiry = time.monotonic() + LIFETIME
    if rig.cluster.config.settings.sealing:
        lake.seal(blow.site)
    filler = new_writer(blow, bulky=True)
    refused = _send_until_full(filler)
    if blow.dice.random() < 0.5:  # Repair must find room too.
        rig.cluster.kill(victim := blow.dice.choice(blow.victims))
        disks.wipe(rig.disk(victim))
        rig.start(victim)
        await_site(blow, repaired=True)
    time.sleep(max(0.0, expiry - time.monotonic()))

    def complain() -> str | None:
        left = sorted({str(path) for path, found in stored(blow.disks) if found.digest in brief})
        if left:
            time.sleep(2)  # Each look reads every disk.
        return f"a full site keeps expired fields in {left}" if left else None

    if complaint := await_no_complaint(complain):
        raise NoRecovery(complaint)
    send(filler, range(refused, refused + 1))
    for writer in (*runs, filler):
        selection = whole_stream(writer.progress, range(1, writer.progress.saved + 1))
        read(blow.clients, blow.dice, "download", selection, allow_partial=True, entry=blow.site)
    _set_capacity(blow, None)


def _leave_little_room(blow: Blow) -> None:
    """Nodes keep back a part of their capacity, so their status must tell how much is enough."""
    lake = blow.clients.lakes[blow.site]
    capacity, free = max(node.used_bytes for node in site_status(lake).nodes), 0
    while free < ROOM:
        capacity += max(3 * (ROOM - free) // 2, capacity // 8)
        _set_capacity(blow, capacity)
        free = min(node.free_bytes for node in site_status(lake).nodes)


def _set_capacity(blow: Blow, capacity: int | None) -> None:
    blow.rig.cluster.stop(*blow.victims)
    blow.rig.set_capacity(blow.site, capacity)
    blow.rig.start(*blow.victims)
    blow.rig.reload(blow.site)
    await_site(blow, repaired=True)


def _send_mostly_brief_steps(writer: Writer) -> list[bytes]:
    """Returns the messages that will expire."""
    for sequence in STEPS:
        writer.lifetime = LIFETIME if sequence % KEPT_EVERY else KEPT
        send(writer, range(sequence, sequence + 1))
    return [m for sequence in STEPS if sequence % KEPT_EVERY for m in writer.messages(sequence)]


def _send_until_full(writer: Writer) -> int:
    """Returns the first step for which sealing could not make room either."""
    sequence, refusals = 1, 0
    while refusals < 3:
        if sequence > MOST_STEPS:
            raise NoRecovery("the site takes far more than its nodes' capacity")
        if refusal := writer.save_once(sequence):
            if not refusal.startswith("storage_full"):
                raise NoRecovery(f"a site that fills up says {refusal}")
            refusals += 1
            time.sleep(2)
        else:
            sequence, refusals = sequence + 1, 0
    return sequence
