"""The same MARS keys written twice: on another grid, or with other bytes at another site.

Each is then a field of its own, and a request that fits both must be refused with the choices.
"""

import itertools
import random
from typing import Literal

from msgspec.structs import replace

from checks.promises.record import Selection
from checks.promises.workload.clients import Clients, Progress
from checks.promises.workload.fields import GRIDSPECS, PAIRS_GENERATION, PARAMS
from checks.promises.workload.readers import read, whole_stream
from checks.promises.workload.writers import KEPT, LONGEST_BRIEF, Writer

REALIZATIONS = 200
MOST_STEPS = 5
CASES = ["other grid", "other site", "other grid", "other grid and site"]
VERBS: list[Literal["extract", "download"]] = ["extract", "download"]


def write_twice(clients: Clients, dice: random.Random, pace: float) -> None:
    for number in itertools.count():
        if not _write_pair(clients, dice, number, pace) or not clients.rest(dice, 5 * pace):
            return


def _write_pair(clients: Clients, dice: random.Random, number: int, pace: float) -> bool:
    case = CASES[number % len(CASES) if len(clients.lakes) > 1 else 0]
    sites = dice.sample(list(clients.lakes), len(clients.lakes))
    grids = dice.sample(list(GRIDSPECS), 2)
    site, grid = sites[-1 if "site" in case else 0], grids["grid" in case]
    named = dice.random() < 0.6  # otherwise as files
    lifetimes = [KEPT, LONGEST_BRIEF if named and site == sites[0] else KEPT]
    if dice.random() < 0.4:
        lifetimes = [KEPT, LONGEST_BRIEF]
    dice.shuffle(lifetimes)
    rounds, realization = divmod(number, REALIZATIONS)
    versions = [
        (sites[0], grids[0], list(PARAMS), MOST_STEPS),
        (site, grid, list(PARAMS[: dice.randint(1, 3)]), dice.randint(1, MOST_STEPS)),
    ]
    for version, (site, grid, params, steps) in enumerate(versions):
        progress = clients.open_stream(
            site,
            params,
            named=named or version > 0,
            generation=PAIRS_GENERATION,
            realization=realization + 1,
            first_day=2 * MOST_STEPS * rounds,
            version=version,
            gridspec=grid,
        )
        writer, sequences = Writer(clients, progress, dice, lifetimes[version]), range(1, steps + 1)
        saved = all(map(writer.save, sequences)) if named else writer.save_files([*sequences])
        if saved and version:  # while both are there
            both = replace(whole_stream(progress, sequences), gridspec=None, site=None)
            read(clients, dice, "extract", both)
        if not (saved or writer.refused) or not clients.rest(dice, pace):
            return False
        progress.finished = True
    return True


def read_rivals(clients: Clients, dice: random.Random, pace: float) -> None:
    """With the key that tells a pair apart, and without. Mostly the pair being written."""
    while clients.rest(dice, pace):
        pairs = [each for each in clients.streams if each.stream.gridspec]
        if pairs:
            progress = dice.choice(dice.choice([pairs[-2:], pairs[-10:], pairs]))
            read(
                clients,
                dice,
                dice.choice(VERBS),
                _any_selection(progress, dice),
                allow_partial=dice.random() < 0.7,
            )


def _any_selection(progress: Progress, dice: random.Random) -> Selection:
    last = dice.randint(1, MOST_STEPS)
    selection = whole_stream(progress, range(dice.choice([1, last]), last + 1))
    selection.params = dice.choice([list(PARAMS), [PARAMS[0]], [PARAMS[-1]]])
    if dice.random() < 0.6:
        selection.gridspec = None
    if dice.random() < 0.7:
        selection.site = None
    return selection
