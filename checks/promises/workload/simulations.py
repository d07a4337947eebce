"""The writing clients. Each opens a new stream every few seconds, so also while it is cut off."""

import random

from checks.promises.workload.clients import Clients, Progress
from checks.promises.workload.fields import EXTRA_PARAM, PARAMS
from checks.promises.workload.writers import KEPT, LONGEST_BRIEF, Writer

LAYER_STEPS = 32


def simulate(clients: Clients, dice: random.Random, pace: float, site: str, parts: int) -> None:
    """A running simulation whose steps come in `parts` parts."""
    while clients.rest(dice, pace):
        progress = _next_stream(clients, dice, site)
        writer = Writer(clients, progress, dice, _any_lifetime(dice))
        for sequence in range(1, dice.randint(4, 40)):
            if dice.random() < 0.08:
                writer.abort(sequence)
            if not writer.save(sequence, parts) or not clients.rest(dice, pace):
                return
            mishap = dice.random()
            if mishap < 0.08:
                writer.replay(dice.randint(1, sequence), parts)
            elif mishap < 0.14:
                if not writer.contradict(dice.randint(1, sequence)):
                    progress.continued = progress.finished = True
                    break
            elif mishap < 0.22:
                writer.extend()
        if parts > 1 and dice.random() < 0.5:
            writer.abandon(progress.saved + 1, parts)
            progress.continued = True  # its half step's keys must stay its own
        progress.finished = True


def ingest_files(clients: Clients, dice: random.Random, pace: float, site: str) -> None:
    """Shuffled files that overlap the last call's, and then a variable added afterwards."""
    while clients.rest(dice, pace):
        progress = clients.open_stream(site, list(PARAMS), named=False)
        writer = Writer(clients, progress, dice, _any_lifetime(dice))
        for _ in range(dice.randint(1, 5)):
            first = max(1, progress.saved + 1 - dice.randint(0, 2))
            added = dice.choice([1, 2, 3, 5, 24])
            sequences = list(range(first, progress.saved + added + 1))
            if not writer.save_files(sequences) or not clients.rest(dice, 6 * pace):
                return
        if dice.random() < 0.4:
            side = clients.open_stream(site, [EXTRA_PARAM], simulation=progress.stream)
            Writer(clients, side, dice, writer.lifetime).save_files([*range(1, progress.saved + 1)])
            side.finished = side.continued = True
        progress.finished = True


def simulate_bulky(clients: Clients, dice: random.Random, pace: float) -> None:
    """Larger fields that expire under their slow readers."""
    while clients.rest(dice, 30 * pace):
        progress = clients.open_stream(clients.pick_entry(dice), list(PARAMS))
        progress.bulky = progress.continued = True
        writer = Writer(clients, progress, dice, LONGEST_BRIEF // 2)
        for sequence in range(1, 25):
            if not writer.save(sequence):
                return
        progress.finished = True


def ingest_layers(clients: Clients, dice: random.Random, pace: float) -> None:
    """Series whose files each fill a layer of cubes, so that their stripes merge by copying."""
    while clients.rest(dice, 4 * pace):
        progress = clients.open_stream(clients.pick_entry(dice), list(PARAMS[:2]))
        progress.merging = progress.continued = True
        writer = Writer(clients, progress, dice, dice.choice([KEPT, LONGEST_BRIEF]))
        for _ in range(dice.randint(3, 4)):
            sequences = list(range(progress.saved + 1, progress.saved + LAYER_STEPS + 1))
            if not writer.save_files(sequences) or not clients.rest(dice, pace):
                return
        writer.extend()  # so that a deep stripe may expire in part
        progress.finished = True


def retry_late(clients: Clients, dice: random.Random, pace: float) -> None:
    """Repeats uploads with their idempotency keys, also once their steps have expired."""
    while clients.rest(dice, pace):
        progress = clients.open_stream(clients.pick_entry(dice), list(PARAMS))
        writer = Writer(clients, progress, dice, dice.randint(2, 4))
        for sequence in range(1, 9):
            if not writer.save_by_post(sequence) or not clients.rest(dice, 2 * pace):
                return
            writer.post(dice.randint(1, sequence))
        progress.finished = True


def _next_stream(clients: Clients, dice: random.Random, site: str) -> Progress:
    """A new simulation, or the continuation of one that another site ran."""
    with clients.lock:
        for earlier in clients.streams[-12:] if dice.random() < 0.3 else []:
            if earlier.finished and not earlier.continued and earlier.stream.site != site:
                earlier.continued = True
                day = earlier.stream.day(earlier.saved + 1)
                return clients.open_stream(
                    site, list(PARAMS), simulation=earlier.stream, first_day=day
                )
        return clients.open_stream(site, list(PARAMS))


def _any_lifetime(dice: random.Random) -> int:
    return KEPT if dice.random() < 0.5 else dice.randint(4, LONGEST_BRIEF)
