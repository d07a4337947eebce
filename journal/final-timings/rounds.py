"""One round of the final timings, on whichever commit's `cubelake` is first on PATH.

    python rounds.py load-release|release|load-baseline|baseline FOLDER GRIBS [NSIDE YEARS]

Each load runs once for a commit. A round starts its lakes anew, and prints milliseconds.
"""

import json
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import psutil

from cubelake.local import LocalCluster

BENCHMARKS = Path(__file__).resolve().parents[2] / "benchmarks"
OURS = Path.cwd() == BENCHMARKS.parent  # the peers are timed in the newer commit's rounds
RATES = [200, 300, 400, 500, 650, 800, 1000, 1250, 1500, 1800, 2200, 2600]  # thousands an hour
LIMITS = {"point": 1, "small": 2, "full": 10}  # seconds, at p99
PEERS = ["--peers", "omfiles", "omfiles-by-cell", "icechunk"]
SECURE = ["--tls", "--catalog", "etcd"]


def run(*words, cores=None, check=True):
    pinned = ["taskset", "-c", cores] if cores else []
    done = subprocess.run([*pinned, *map(str, words)], capture_output=True, text=True, check=False)
    if done.returncode and (check or not done.stdout):
        raise RuntimeError(f"{words[:3]}: {done.stdout[-200:]} {done.stderr[-300:]}")
    return done.stdout


def bench(*words, cores=None):
    return json.loads(run("cubelake", "bench", *words, "--json", cores=cores, check=False))


@contextmanager
def lake(folder, *options, cores=None):
    try:
        run("cubelake", "up", folder, *options, "--detach", cores=cores)
        yield folder
    finally:
        run("cubelake", "down", folder)


def ms(seconds):
    return "inf" if seconds is None else f"{1000 * seconds:.1f}"


def misses(waits):
    return "".join(f" MISS {own['misses']}" for own in waits if own["misses"])


def by_role(seconds):
    own = {role: used for role, used in seconds.items() if role != "client"}
    return f"{ms(sum(own.values()))}=" + "+".join(f"{k[0]}{ms(v)}" for k, v in own.items())


def once(folder, cache, runs, *classes):
    kinds = [word for kind in classes for word in ("--class", kind)]
    timings = bench("once", folder, "--cache", cache, "--runs", runs, *kinds)["timings"]
    waits = [timing["waits"] for timing in timings]
    print(cache, *(ms(own["p50"]) for own in waits), misses(waits))


def mix(name, folder, rate, seconds, seed=1):
    seen = bench("mix", folder, "--rate", rate, "--seconds", seconds, "--seed", seed)
    waits = seen["waits"].values()
    tails = (f"{own['requests']}:{ms(own['p50'])}/{ms(own['p99'])}" for own in waits)
    print(name, "cpu", by_role(seen["cpu_per_request"]), *tails, misses(waits))


def highest_rate(folder):
    """Up the ladder until a rate is not held, or down until one is."""
    held, rung = {}, RATES.index(1000 if OURS else 500)
    while 0 <= rung < len(RATES) and rung not in held:
        options = ["--rate", 1000 * RATES[rung], "--seconds", 10, "--patience", 12, "--seed", rung]
        waits = bench("mix", folder, *options, cores=f"4-{psutil.cpu_count() - 1}")["waits"]
        held[rung] = all((waits[kind]["p99"] or 99) <= LIMITS[kind] for kind in waits)
        tails = "/".join(ms(own["p99"]) for own in waits.values())
        print(" rate", RATES[rung], held[rung], tails, misses(waits.values()))
        rung += 1 if held[rung] else -1


def backlog(folder):
    """What is not yet sealed, or on the release not yet in the series copy."""
    with LocalCluster(folder).connect() as client:
        sites = [client.status(site) for site in client.sites]
    nodes = [node for site in sites for node in site["nodes"]]
    copying = sum(node.get("counters", {}).get("series_backlog", 0) for node in nodes)
    print("unsealed", [site.get("unsealed_bytes") for site in sites], "backlog", copying)


def idle(folder, seconds=10):
    cluster = LocalCluster(folder)
    pids = {
        role: [cluster.pid(name) for name in cluster.names(role=role)]
        for role in ("gateway", "node", "catalog")
    }

    def used(pid):
        parent = psutil.Process(pid)
        return sum(sum(own.cpu_times()[:2]) for own in (parent, *parent.children(recursive=True)))

    before = {role: sum(map(used, own)) for role, own in pids.items()}
    time.sleep(seconds)
    after = {role: sum(map(used, own)) for role, own in pids.items()}
    print("idle ms/s", by_role({role: (after[role] - before[role]) / seconds for role in pids}))


def peers(action, folder, gribs, *options):
    python, script = folder / "peers/bin/python", BENCHMARKS / "peers/array_peers.py"
    seen = json.loads(run(python, script, action, gribs, folder / "stores", *PEERS, *options))
    for own in seen.get("results", []):
        print(" ", own["peer"], f"t{own['threads']} c{own['cells']}", ms(own["median_s"]))


def many_series(folder):
    shutil.rmtree(folder, ignore_errors=True)
    lines = run("python", BENCHMARKS / "many_series.py", folder).splitlines()
    print("1000 series", *(line.split()[-2] for line in lines))


def load(folder, gribs, size, *options):
    with lake(folder, *options):
        print(bench("load", folder, "--keep", gribs, "--nside", size[0], "--years", size[1]))


@contextmanager
def part(name):
    """One part's failure costs only its own figures."""
    began = time.monotonic()
    try:
        yield
    except Exception as error:
        print("FAILED", name, repr(error)[-400:])
    print(f"[{name} {time.monotonic() - began:.0f}s]")


def main(action, folder, gribs, *size):
    folder, gribs = Path(folder).resolve(), Path(gribs).resolve()
    plain, secure = folder / "plain", folder / "secure"
    warm = ["--page-cache", "warm", "--runs", 5]
    if action == "load-release":
        load(plain, gribs, size)
        load(secure, gribs, size, *SECURE)
    if action == "load-baseline":
        load(plain, gribs, size, "--copies", 1)
    if action == "load-release" and OURS:
        with part("peers"):
            peers("load", folder, gribs)
    if action == "release":
        with part("plain"), lake(plain):
            once(plain, "warm", 15, *LIMITS)
            backlog(plain)
            mix("plain", plain, 200_000, 15)
            once(plain, "cold", 9, *LIMITS)
        with part("rates"), lake(plain, cores="0-3"):
            bench("once", plain, "--runs", 3)  # warms the page cache and the connections
            highest_rate(plain)
        with part("secure"), lake(secure, *SECURE):
            bench("once", secure, "--runs", 6)
            backlog(secure)
            mix("tls+etcd", secure, 200_000, 15)
            time.sleep(2)
            idle(secure)
            mix("again", secure, 200_000, 15, seed=2)  # on a lake that has settled
        with part("series"):
            many_series(folder / "series")
    if action == "baseline":
        with part("plain"), lake(plain, "--copies", 1):
            once(plain, "warm", 15, *LIMITS)
            if OURS:
                backlog(plain)
            mix("plain", plain, 50_000, 15)
            once(plain, "cold", 3, "point", "full")
    if action == "release" and OURS:
        with part("peers"):
            peers("time", folder, gribs, *warm)


if __name__ == "__main__":
    main(*sys.argv[1:])
