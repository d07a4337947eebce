"""Fields of 6 to 10 MB, which travel on threads, in recycled buffers and past the page cache."""

import itertools
import random
from functools import partial

from checks.promises.record import LARGE_GENERATION
from checks.promises.workload.clients import Clients
from checks.promises.workload.fields import PARAMS
from checks.promises.workload.readers import read, whole_stream
from checks.promises.workload.writers import KEPT, LONGEST_BRIEF, Writer

REALIZATIONS = 200
STEPS = 2


def write_large(clients: Clients, dice: random.Random, pace: float) -> None:
    """Each site keeps its first stream, for repair to copy. The rest expire.

    The Python client leaves such fields on nodes, so every other stream goes over bare HTTP.
    """
    for number, site in zip(range(REALIZATIONS), itertools.cycle(clients.lakes)):
        params = list(PARAMS[: dice.randint(1, 2)])
        progress = clients.open_stream(
            site, params, generation=LARGE_GENERATION, realization=number + 1
        )
        lifetime = KEPT if number < len(clients.lakes) else LONGEST_BRIEF
        writer, parts = Writer(clients, progress, dice, lifetime), dice.randint(1, len(params))
        save = writer.save_by_post if number % 2 else partial(writer.save, parts=parts)
        if not all(map(save, range(1, STEPS + 1))):
            return
        progress.finished = True
        if not clients.rest(dice, 50 * pace):
            return


def read_large(clients: Clients, dice: random.Random, pace: float) -> None:
    while clients.rest(dice, 30 * pace):
        streams = [each for each in clients.streams if each.stream.is_large and each.saved]
        if streams:
            progress = dice.choice([streams[-1], dice.choice(streams[: len(clients.lakes)])])
            selection = whole_stream(progress, range(1, STEPS + 1))
            read(clients, dice, "extract" if dice.random() < 0.4 else "download", selection)
