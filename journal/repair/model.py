"""Hours to repair one of 100 nodes at 10 PB, by how stripes are placed and repair is ordered.

Placement and the choice of takers are the lake's own. Bytes then flow at each node's limits.
"""

import random
from collections import Counter, deque

import numpy as np

from cubelake.placement import DiskHealth, Health, Sealed
from cubelake.placement.replica_sets import rendezvous
from cubelake.placement.sealed import Code, Takers, choose_shard_disks

NODES, STRIPES, SHARD, CODE = 100, 291_000, 3.75e9, Code(10, 3)  # of 32 GiB each
DISK, TOGETHER, TICK = 200e12, 16, 2.0
NAMES = [f"n{at}" for at in range(NODES)]


def health_of(used, lost=None):
    def disk(name):
        free, up = int(DISK - used[name]), name != lost
        return DiskHealth(name, name, up, up, overdue=not up, free=free, room=free / DISK)

    return Health({name: disk(name) for name in NAMES})


def place(families, a_home):
    """Each stripe's number, family and disks, and each disk's bytes."""
    used, last, stripes, held = Counter(), {}, [], Counter()
    for turn in range(STRIPES // TOGETHER):
        family = turn % families
        after = last.get(family, ())
        after, seed = after if held[after] < a_home else (), (family, turn * (a_home < STRIPES))
        last[family] = disks = choose_shard_disks(health_of(used), CODE, 0, after, seed)
        held[disks] += TOGETHER
        used.update(dict.fromkeys(disks, SHARD * TOGETHER))
        first = turn // families * families * TOGETHER + family
        stripes += [(2 * (first + at * families), family, disks) for at in range(TOGETHER)]
    return sorted(stripes), used


def jobs_for(stripes, used, lost, *, evenly):
    """Each one's taker and sources."""
    health, takers, known, jobs = health_of(used, lost), Takers(), {}, []
    for number, family, disks in (stripe for stripe in stripes if lost in stripe[2]):
        key = disks if evenly else (family, number // 8192)
        if (key, disks) not in known:
            found = {name: at for at, name in enumerate(disks) if name != lost}
            spare = [disk for disk in health.up() if disk.name not in disks]
            known[key, disks] = (
                takers.plan(Sealed(disks, CODE.data), health, found, 0)[disks.index(lost)]
                if evenly
                else min(spare, key=lambda disk: rendezvous(disk, key)).name
            )
        sources = random.sample([name for name in disks if name != lost], CODE.data)
        jobs.append([int(name[1:]) for name in (known[key, disks], *sources)])
    return jobs


def hours(jobs, workers, rate, serving):
    """A node shares `rate` among what it makes, and `serving` among those that read from it."""
    waiting, running, left, ticks = deque(jobs), np.zeros((0, 11), int), np.zeros(0), 0
    while waiting or len(left):
        new = [waiting.popleft() for _ in range(min(len(waiting), workers - len(left)))]
        running = np.concatenate([running, np.array(new, int).reshape(-1, 11)])
        left = np.append(left, [SHARD] * len(new))
        speed = rate / np.bincount(running[:, 0])[running[:, 0]]
        asked = np.bincount(running[:, 1:].ravel(), speed.repeat(CODE.data))
        left -= TICK * speed / np.maximum(1, asked[running[:, 1:]].max(axis=1) / serving)
        running, left, ticks = running[left > 0], left[left > 0], ticks + 1
    return ticks * TICK / 3600


def main():
    random.seed(1)
    print("| Families | Design | TB lost | Hours if a node serves 3 GB/s | 2 GB/s | 1 GB/s |")
    for families in (32, 320):
        fixed, moving = place(families, STRIPES), place(families, 64)
        for name, (stripes, used), evenly, shuffled, workers, rate in [
            ("As it was", fixed, False, False, 1, 200e6),
            ("300 MB/s", fixed, False, False, 1, 300e6),
            ("Shuffled, four jobs a node", fixed, False, True, 4, 300e6),
            ("Homes of 64 stripes", moving, False, True, 4, 300e6),
            ("Takers chosen evenly", moving, True, True, 4, 300e6),
        ]:
            lost = sorted(NAMES, key=used.get)[NODES // 2]
            jobs = jobs_for(stripes, used, lost, evenly=evenly)
            jobs = random.sample(jobs, len(jobs)) if shuffled else jobs
            times = [hours(jobs, workers * NODES, rate, serving) for serving in (3e9, 2e9, 1e9)]
            cells = families, name, round(used[lost] / 1e12), *(f"{one:.1f}" for one in times)
            print("|", " | ".join(map(str, cells)), "|", flush=True)


main()
