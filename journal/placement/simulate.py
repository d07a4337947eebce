"""Fills a site of 100 nodes on paper, by the gateway's own placement and by the rules it beat.

PYTHONPATH=. python journal/placement/simulate.py, at commit 5a6c5d5, whose placement it calls
"""

import math
import random
import statistics
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor

from msgspec.structs import replace

from cubelake.gateway.ingest import placement
from cubelake.gateway.ingest.placement import Predecessor, _dice
from tests.placement.paper_site import VOLUME, VOLUME_STEPS, PaperSite

NODES, FILL, SERIES, SERIES_VOLUMES = 100, 0.8, 8, 32
# Streams kept, streams written at once, lanes of a stream, volumes of a lane.
SHAPES = {"1,000 streams": (1000, 12, 8, 32), "10 streams": (10, 1, 32, 800)}


def at_random(site, lane, after):
    roomy = [node for node in site.nodes.up() if node.free > VOLUME]
    return sorted(roomy, key=lambda node: random.expovariate(node.free))[:3]


def rendezvous(site, lane, after):
    roomy = [node for node in site.nodes.up() if node.free > VOLUME]
    return sorted(roomy, key=lambda node: _dice(lane, node.name))[:3]


def stay_until_full(site, lane, after):
    kept = [node for node in site.nodes.named(after.nodes if after else ()) if node.free > VOLUME]
    return kept + site.nodes.spread(at_random(site, lane, None) if len(kept) < 3 else [], kept)


def moving_home(stay):
    def choose(site, lane, after):
        placement.STAY_VOLUMES = stay
        return placement.choose_nodes(site, VOLUME, after)

    return choose


RULES = {
    "random": at_random,
    "rendezvous": rendezvous,
    "stay until full": stay_until_full,
    **{f"moving home, {stay}": moving_home(stay) for stay in (16, 64, 256)},
}


def fill(shape, rule):
    """Writes half as much again as is kept. Returns the kept streams, and the write peaks."""
    kept, together, lanes, depth = SHAPES[shape]
    site = PaperSite(NODES, int((kept + together) * lanes * depth * 3 * VOLUME / NODES / FILL))
    streams, peaks = deque(), []
    for first in range(0, kept * 3 // 2, together):
        writing = {(s, lane): [] for s in range(first, first + together) for lane in range(lanes)}
        for at in range(depth):
            for lane, numbers in writing.items():
                after = numbers and Predecessor(numbers[-1], site.holders(numbers[-1]), VOLUME)
                if after:
                    site.close(after.number)
                numbers.append(site.open([n.name for n in RULES[rule](site, lane, after)]))
                span = (str(lane[0]), at * VOLUME_STEPS + 1, (at + 1) * VOLUME_STEPS)
                volumes = site.state.tables.volumes
                volumes[numbers[-1]] = replace(volumes[numbers[-1]], spans=(span,), bytes=VOLUME)
            busy = Counter(name for own in writing.values() for name in site.holders(own[-1]))
            peaks.append(max(busy.values()))
        for numbers in writing.values():
            site.close(numbers[-1])
        streams += [[writing[s, n] for n in range(lanes)] for s in range(first, first + together)]
        while len(streams) > kept:
            for number in (number for numbers in streams.popleft() for number in numbers):
                site.drop(number)
    return site, streams, peaks


def some_requests(streams, count):
    requests = []
    for lanes in random.choices(streams, k=count):
        at = random.randrange(len(lanes[0]) - SERIES_VOLUMES + 1)
        requests.append([n for own in lanes[:SERIES] for n in own[at : at + SERIES_VOLUMES]])
    return requests


def replacement(site, number, lost):
    volume = site.state.tables.volumes[number]
    staying = site.nodes.named(name for name in volume.nodes if name != lost)
    return staying, placement.choose_replacements(site, number, volume, staying)[0]


def repair_peaks(site):
    """What the busiest node fetches, and sends, over an even share. The mean of five losses."""
    fetched, sent = [], []
    for lost in random.sample(sorted(site.nodes.all), 5):
        targets, sources = Counter(), Counter()
        for number in site.state.volumes_on[lost]:
            staying, added = replacement(site, number, lost)
            targets[added] += 1
            sources[random.choice(staying)] += 1
        fetched.append(max(targets.values()) * (NODES - 1) / targets.total())
        sent.append(max(sources.values()) * (NODES - 1) / targets.total())
    return statistics.mean(fetched), statistics.mean(sent)


def calls_after_losing_every_node(site, requests):
    """One at a time, each coming back empty. Only these requests' volumes are moved."""
    volumes, numbers = site.state.tables.volumes, {n for request in requests for n in request}
    before = {number: volumes[number] for number in numbers}
    for lost in site.nodes.all:
        for number in [number for number in numbers if lost in site.holders(number)]:
            staying, added = replacement(site, number, lost)
            volumes[number] = replace(
                volumes[number], nodes=(*(n.name for n in staying), added.name)
            )
    calls = statistics.mean(len(site.route(request)) for request in requests)
    volumes |= before
    return calls


def simulate(shape, rule):
    random.seed(1)
    site, streams, peaks = fill(shape, rule)
    requests = some_requests(streams, 200)
    calls = [len(site.route(request)) for request in requests]
    used = [node.vitals.used for node in site.nodes.up()]
    lines = [
        f"{shape}, {rule}: calls {statistics.mean(calls):.1f} (most {max(calls)}),"
        f" fullest disk {max(used) / statistics.mean(used):.3f}x,"
        f" lanes on the busiest node {statistics.mean(peaks):.1f} (most {max(peaks)})"
    ]
    for steps in (1, 2048, math.inf):
        placement.STEPS_MOVED_TOGETHER = steps
        fetched, sent = repair_peaks(site)
        later = calls_after_losing_every_node(site, requests[:10])
        lines.append(
            f"  repair by {steps} steps: busiest fetches {fetched:.1f}x, sends {sent:.1f}x;"
            f" calls once every node was replaced {later:.1f}"
        )
    return "\n".join(lines)


if __name__ == "__main__":
    with ProcessPoolExecutor(6) as pool:
        for run in [pool.submit(simulate, shape, rule) for shape in SHAPES for rule in RULES]:
            print(run.result(), flush=True)
