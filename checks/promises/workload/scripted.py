"""Clients that do in a fixed order what the others do by chance, so that even a short run does."""

import copy
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from checks.promises.workload import audience
from checks.promises.workload.changes import HABITS, PARAMS, Author, Board, Habits, begin
from checks.promises.workload.clients import Clients
from checks.promises.workload.readers import read, whole_stream
from checks.promises.workload.subscribers import poll
from checks.promises.workload.writers import KEPT, Writer

BRIEF = 4  # seconds


def read_own_steps(clients: Clients, dice: random.Random, pace: float) -> None:
    """Asks each gateway of the site for a step as soon as it is acknowledged.

    The last step expires, and the sweep must still find the others.
    """
    own, site = copy.copy(clients), clients.pick_entry(dice)
    own.lakes = clients.target.connect()  # A client takes the gateways in turn.
    gateways = own.lakes[site].sites[site]
    progress = own.open_stream(site, PARAMS)
    progress.continued = True
    writer = Writer(own, progress, dice, BRIEF)
    for sequence, lifetime in enumerate([KEPT] * 4 + [BRIEF], 1):
        writer.lifetime = lifetime
        if not writer.save(sequence):
            return
        selection = whole_stream(progress, range(sequence, sequence + 1))
        with ThreadPoolExecutor(len(gateways)) as threads:
            asking = partial(read, own, dice, "download", selection, entry=site)
            for asked in [threads.submit(asking) for _ in gateways]:
                asked.result()
        own.rest(dice, pace / 4)
    poll(own, dice, progress, after=2, cursor=None)
    progress.finished = True


def change_in_every_way(
    clients: Clients, dice: random.Random, pace: float, board: Board, project: str
) -> None:
    """A run moves and comes back, and is backfilled, restarted, withdrawn from and reinstated."""
    run = begin(clients, dice, board, project, Habits(moves=True, restarts=True))
    author, simulation = Author(clients, dice, run), run.simulation
    home, away = (dice.sample(list(clients.lakes), len(clients.lakes)) * 2)[:2]

    def go(site: str) -> bool:
        return author.make(author.step_at(site))

    if not (go(home) and go(away) and go(home) and author.make(author.precede()) and go(home)):
        return
    audience.live(clients, dice, simulation, "scripted", run.name, None, most=5)
    before = audience.fetch(clients, dice, simulation, None, None)
    for change in (lambda: author.restart(run.last - 1), author.withdraw):
        if not author.make(change()):
            return
        audience.fetch(clients, dice, simulation, None, None)
    if not author.make(author.reinstate()):
        return
    audience.fetch(clients, dice, simulation, None, None)
    if before.snapshot and before.fields:
        audience.repeat(clients, dice, before)
    run.finished = True


def publish(clients: Clients, dice: random.Random, pace: float, board: Board, project: str) -> None:
    """A project's runs move and restart, and each is published half way."""
    while clients.rest(dice, pace):
        run = begin(clients, dice, board, project, HABITS[-1], is_to_be_published=True)
        author = Author(clients, dice, run)
        for decide in [*[author.next_change] * 5, author.publish, *[author.next_change] * 5]:
            if not author.make(decide()) or not clients.rest(dice, pace):
                return
        run.finished = True
