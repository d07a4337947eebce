"""Fills a site of 20 TB disks by the lake's own placement, and counts what that costs.

Nothing is stored. Runs of 64 families write deep stripes until the site is 88% full, and then half
as many again while the oldest expire. A request asks for four series of each of two runs. Such
pairs are drawn by Zipf's law, and one run of the most popular is still being written.

It also runs on releases that kept a family on 13 disks.
"""

import itertools
import math
import random
from collections import Counter, defaultdict, deque
from typing import Any

import click
import numpy as np
from msgspec.structs import replace

from cubelake.placement import DiskHealth, SealedLayout, SiteHealth, sealed

Disks = tuple[str, ...]
EARLIER: Any = sealed if hasattr(sealed, "next_home") else None
CODE, FAMILIES, DISK, SHARD, FULL = sealed.StripeCode(10, 3), 64, 20 * 10**12, 41 * 10**9, 0.88
SEEK, CHUNK = 1 / 150, 65536 / 200e6  # seconds
# Of each class: its share, its reads and chunks of a deep stripe, and its chunks of a shallow one.
MIX = [(0.9, 1, 1, 1), (0.09, 4, 8, 3), (0.01, 10, 44, 5)]
DEEP = sum(share * (reads * SEEK + chunks * CHUNK) for share, reads, chunks, _ in MIX)
SHALLOW = sum(share * (SEEK + chunks * CHUNK) for share, *_, chunks in MIX)
SHALLOW_STRIPES, THIRTY_YEARS, CITIES, DRAWS = 16, 11, 1000, 20


class Site:
    def __init__(self, machines: int, disks: int) -> None:
        self.disks: dict[str, DiskHealth] = {}
        for machine, disk in itertools.product(range(machines), range(disks)):
            name, node = f"m{machine}-{disk}", f"m{machine}"
            more: dict[str, Any] = {} if EARLIER else {"node": node, "capacity": DISK}
            self.disks[name] = DiskHealth(name, node, free=DISK, room=1.0, **more)
        self.stripes_of: dict[int, list[Disks]] = defaultdict(list)  # by family
        self._numbers = itertools.count()

    def fill(self, at_once: int, run_stripes: int) -> None:
        most, written = int(FULL * len(self.disks) * DISK / SHARD / CODE.shards), deque[int]()
        lanes = at_once * FAMILIES
        for turn in range(math.ceil(1.5 * most / lanes / run_stripes) * run_stripes):
            for lane in range(lanes):
                if len(written) == most:
                    self._add(self.stripes_of[written.popleft()].pop(0), -SHARD)
                written.append(family := turn // run_stripes * lanes + lane)
                self.stripes_of[family].append(disks := self.place(family, [], SHARD))
                self._add(disks, SHARD)

    def place(self, family: int, shallow: list[Disks], shard: int) -> Disks:
        health, deep, seed = SiteHealth(self.disks), self.stripes_of[family], next(self._numbers)
        if EARLIER:
            sized = [(disks, 32) for disks in deep] + [(disks, 1) for disks in shallow]
            home = EARLIER.next_home(sized, turned=True)
            disks = EARLIER.choose_shard_disks(health, CODE, shard * CODE.data, home, seed)
        else:
            from cubelake.placement import ring

            series = ring.Series(
                family // FAMILIES, family, deep + shallow, ring.STRIPES_A_HARD_DISK
            )
            disks = ring.choose_shard_disks(health, CODE, shard * CODE.data, series, seed)
        assert disks, "no room"
        return tuple(disks)

    def _add(self, disks: Disks, size: int) -> None:
        for name in disks:
            free = self.disks[name].free - size
            self.disks[name] = replace(
                self.disks[name], free=free, used=DISK - free, room=free / DISK
            )


def reads(site: Site, an_hour: float, seed: int) -> list[Any]:
    """For one draw of the popular runs, series and cities."""
    dice = random.Random(seed)
    runs = [first for first in range(0, len(site.stripes_of), FAMILIES) if site.stripes_of[first]]
    runs = [runs[-1], *dice.sample(runs[:-1], len(runs) - 1)]
    pairs = [runs[at : at + 2] for at in range(0, len(runs), 2)]
    cities = np.bincount(dice.choices(range(CODE.data), k=CITIES), zipf(CITIES))
    in_one = np.arange(CODE.data) == cities.argmax()
    regions = (np.column_stack([cities, in_one]) + 1 / CODE.data) / 2  # each one's share, both ways
    busy, calls, queues = {name: np.zeros(2) for name in site.disks}, [], []
    for pair, share in zip(pairs, zipf(len(pairs)), strict=True):
        stripes = []
        for run in pair:
            for family in dice.sample(range(run, run + FAMILIES), 4):
                shallow: list[Disks] = []
                for _ in range(SHALLOW_STRIPES if run == runs[0] else 0):
                    shallow.append(site.place(family, shallow, SHARD // 32))
                stripes += [(disks, DEEP) for disks in site.stripes_of[family][-THIRTY_YEARS:]]
                stripes += [(disks, SHALLOW) for disks in shallow]
        for (disks, seconds), region in itertools.product(stripes, range(CODE.data)):
            busy[disks[region]] += an_hour / 3600 * share * seconds * regions[region]
        asked = [Counter(disks[region] for disks, _ in stripes) for region in range(CODE.data)]
        calls.append(np.mean([len({site.disks[name].domain for name in own}) for own in asked]))
        queues.append(np.mean([max(own.values()) for own in asked]))
    busiest = 100 * np.max(list(busy.values()), axis=0)
    return [np.mean(calls[1:] or calls), calls[0], np.mean(queues[1:] or queues), *busiest]


def zipf(count: int) -> np.ndarray:
    weights = 1 / np.arange(1, count + 1)
    return weights / weights.sum()


def rebuild(site: Site, lost: set[str]) -> float:
    """The bytes that the busiest disk reads and writes."""
    gone = {n: replace(site.disks[n], up=False, writable=False, overdue=True) for n in lost}
    health, moved = SiteHealth(site.disks | gone), Counter[str]()
    if EARLIER:
        load = EARLIER.Takers()
    else:
        from cubelake.placement.rebuilding import RebuildLoad

        load = RebuildLoad()
    stripes = [one for one in itertools.chain(*site.stripes_of.values()) if lost.intersection(one)]
    random.Random(0).shuffle(stripes)
    for number, disks in enumerate(stripes):
        found = {name: at for at, name in enumerate(disks) if name not in lost}
        options = {} if EARLIER else {"together": False}
        plan = load.plan(SealedLayout(disks, CODE.data), health, found, SHARD, **options)
        moved.update(dict.fromkeys(set(plan) - set(disks), 2 * SHARD))  # written, and read back
        sources = [name if name in found else None for name in disks]
        spared = [] if EARLIER else load.spared(sources, [], CODE.data, SHARD)
        # This is the order in which a node asks.
        ranked = sorted(found.values(), key=lambda at: (at in spared, (at + number) % CODE.shards))
        moved.update({disks[at]: SHARD for at in ranked[: CODE.data]})
    return max(moved.values())


def fatal_share(site: Site) -> float:
    """Of all sets of four disks, those that share a stripe. It is estimated from a sample."""
    stripes, on = list(itertools.chain(*site.stripes_of.values())), defaultdict(set)
    for number, disks in enumerate(stripes):
        for name in disks:
            on[name].add(number)
    dice = random.Random(0)
    fours = (dice.sample(dice.choice(stripes), 4) for _ in range(2000))
    unique = np.mean([1 / len(set.intersection(*(on[n] for n in four))) for four in fours])
    return float(unique * len(stripes) * math.comb(CODE.shards, 4) / math.comb(len(site.disks), 4))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--machines", default=60)
@click.option("--disks", default=12, help="Of each machine.")
@click.option("--at-once", default=20, help="Runs that are being written.")
@click.option("--run-stripes", default=4, help="Of a series at this site, each of 1,024 steps.")
@click.option("--rate", default=500_000.0, help="Requests an hour.")
def main(machines: int, disks: int, at_once: int, run_stripes: int, rate: float) -> None:
    def show(what: str, figures: Any) -> None:
        print(f"{what:62}{np.median(figures):8.1f}{min(figures):8.1f}{max(figures):8.1f}")

    site, dice = Site(machines, disks), random.Random(0)
    site.fill(at_once, run_stripes)
    print(f"{'':62}  median   least    most")
    names = [
        "Machines that a point calls",
        "The same, for the pair that is being written",
        "A point's most reads of one disk",
        "Reads take this % of the busiest disk",
        "The same, with all cities in one tenth of the grid",
    ]
    drawn = np.array([reads(site, rate, seed) for seed in range(DRAWS)])
    for name, figures in zip(names, drawn.T, strict=True):
        show(name, figures)
    show("A disk is this % full", [100 * disk.fill for disk in site.disks.values()])
    lost = dice.sample(list(site.disks.values()), 10)
    show(
        "GB that the busiest disk moves to rebuild a disk",
        [rebuild(site, {d.name}) / 1e9 for d in lost],
    )
    whole = [{n for n, d in site.disks.items() if d.domain == one.domain} for one in lost[:2]]
    show("The same, for a machine", [rebuild(site, own) / 1e9 for own in whole])
    print(f"Four disks that fail at once lose data one time in {1 / fatal_share(site):,.0f}.")


if __name__ == "__main__":
    main()
