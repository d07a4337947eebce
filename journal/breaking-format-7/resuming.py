"""Cuts a site's power with disks dead, written off, away or set back, and tries `site resume`.

    PYTHONPATH=. python journal/breaking-format-7/resuming.py FOLDER FIRST_SEED COUNT

If the site serves by itself, or on a true word, it must have every step. After a false word it may
lack the later ones, but its values must be right, and the disks that had those must keep them.
"""

import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import cubelake
from checks.promises.census import messages_in
from cubelake.local import LocalCluster
from tests.lake import COPIES, Simulation, eventually, is_mended

RUN = Simulation()


def held(cluster, wait):
    """The days, or None if the site does not serve."""
    lake = cluster.connect(timeouts=cubelake.Timeouts(retry=wait))
    try:
        got = lake.download(RUN.request(range(12)), partial=True)
    except cubelake.Unavailable:
        return None
    assert set(got.messages()) <= {RUN.field(d, p) for d in range(12) for p in ("2t", "msl")}
    if any(gap.reason == "unreachable" for gap in got.missing) and not got.messages():
        return None
    return len(got.messages()) // 2 + sum(g.count for g in got.missing if g.reason != "absent") // 2


def on_disk(cluster, names):
    files = [path for name in names for path in cluster.data(name).rglob("*") if path.is_file()]
    return {found.digest for path in files for found in messages_in(path.read_bytes())}


def play(cluster, dice):
    catalog = dice.choice(["embedded", "etcd"])
    cluster.up(
        sites=["kestrel"],
        nodes=8,
        gateways=2,
        catalog=catalog,
        settings=COPIES | {"repair_after": 2},
    )
    lake, nodes, data = cluster.connect(), cluster.names(role="node"), cluster.folder / "data"
    lake.ingest(RUN.steps(range(3)))
    dead = dice.sample(nodes, dice.choice([0, 1, 1]))
    cluster.kill(*dead)
    eventually(lambda: lake.status()["catalog"]["written_off"] == dead and is_mended(lake))
    running = [name for name in cluster.names() if name not in dead]
    cluster.kill(*running)
    shutil.copytree(data, copy := cluster.folder / "copy")
    returns = dead and dice.random() < 0.5
    cluster.start(*running, *dead * bool(returns), wait=False)
    for day in range(3, 12):
        lake.ingest(RUN.steps([day]))
    holders = lake.status()["catalog"]["log_holders"]
    cluster.kill(*cluster.names())
    others = [name for name in nodes if name not in holders and name not in dead]
    restored = dice.choice([[], [], holders, holders[1:], holders + others[1:], holders[:2]])
    stores = [path.name for path in copy.iterdir() if "catalog" in path.name]
    for name in [*restored, *stores * bool(restored)]:
        shutil.rmtree(data / name)
        shutil.copytree(copy / name, data / name)
    fresh = [name for name in nodes if name not in restored and name not in dead]
    away = dead + dice.sample(fresh, min(len(fresh), dice.choice([1, 1, 2, 3])))
    away += cluster.names(role="catalog")[: dice.choice([0, 1])]
    kept = on_disk(cluster, [name for name in away if name in nodes])
    cluster.start(*(name for name in cluster.names() if name not in away), wait=False)
    story = f"{catalog}, {len(restored)} restored, {len(away)} away, {len(dead)} written off:"
    word = "by itself"
    if (days := held(cluster, 15)) is None:
        command = [sys.executable, "-m", "cubelake", "site", "resume", cluster.folder, "kestrel"]
        refused = subprocess.run([*command, "--yes"], capture_output=True).returncode
        word = "refused" if refused else "a false word" if restored else "a true word"
        days = held(cluster, 3 if refused else 30)
        assert (days is None) == bool(refused), (story, word)
    if word == "a false word":
        lake.ingest(Simulation("0002").steps(range(12)))
    else:
        assert days in (None, 12), (story, word, days)
    cluster.start(*away, wait=False)
    time.sleep(10)
    if (later := held(cluster, 60)) == 12:
        RUN.check_readable(lake, range(12))
    else:
        assert word == "a false word", (story, word, later)
        assert kept <= on_disk(cluster, nodes), (story, "the only copies were destroyed")
    return f"{story} {word}; {days} steps, then {later}"


failures = 0
for seed in range(int(sys.argv[2]), int(sys.argv[2]) + int(sys.argv[3])):
    try:
        with LocalCluster(folder := Path(sys.argv[1], str(seed))) as cluster:
            print(seed, play(cluster, random.Random(seed)), flush=True)
        shutil.rmtree(folder)
    except Exception as error:
        failures += 1
        print(seed, "FAILED", repr(error)[:600], flush=True)
print(failures, "failures")
sys.exit(bool(failures))
