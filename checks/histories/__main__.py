"""Plays random histories of a run, and prints those that disagree with the model."""

import argparse
import importlib
import os
import sys
from collections import Counter
from contextlib import ExitStack
from typing import Any

from checks.histories.calls import Call, parse, spell
from checks.histories.drawing import draw, with_maintenance, with_mirror
from checks.histories.findings import Verdict
from checks.histories.shrinking import shrink
from checks.histories.widening import draw_widely

ENVIRONMENT = {"PYTHONHASHSEED": "0", "TZ": "UTC", "OPENBLAS_NUM_THREADS": "1"}
LIBRARIES = ("aiohttp.web", "eccodes", "numpy", "prometheus_client", "pyproj", "xarray")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="1:21", help="A:B, without B")
    parser.add_argument("--calls", action="append", help="play this history, as it was printed")
    parser.add_argument("--length", type=int, default=12, help="calls in a history")
    parser.add_argument("--jobs", type=int, default=2, help="histories at a time")
    parser.add_argument("--real", action="store_true", help="on real processes, not simulated")
    parser.add_argument("--shrink", type=int, default=1, help="histories for each broken rule")
    parser.add_argument("--mirrors", action="store_true", help="add a mirror to each history")
    parser.add_argument("--maintenance", action="store_true", help="close a site in each history")
    parser.add_argument("--wide", action="store_true", help="draw several faults at a time")
    parser.add_argument("--bug", help="plant this one of checks/simulation/bugs.py")
    options = parser.parse_args()
    seeds = range(*map(int, options.seeds.split(":")))
    drawn = draw_widely if options.wide else draw
    histories = [(seed, drawn(seed, options.length)) for seed in seeds]
    if options.mirrors:
        histories = [(seed, with_mirror(seed, history)) for seed, history in histories]
    if options.maintenance:
        histories = [(seed, with_maintenance(seed, history)) for seed, history in histories]
    if options.calls:
        histories = [(seeds[0], parse(text)) for text in options.calls]
    with ExitStack() as stack:
        player = (
            stack.enter_context(_clusters(options.jobs))
            if options.real
            else _simulator(options.jobs, options.bug)
        )
        wrong = _report(player, histories)
        shrunk: Counter[str | None] = Counter()
        for seed, verdict in sorted(wrong, key=lambda each: (len(each[1].history), each[0])):
            shrunk[verdict.rule] += 1
            if shrunk[verdict.rule] <= options.shrink:
                _print("shrunk: ", seed, _shrunk(player, seed, verdict))
    return int(bool(wrong))


def _simulator(jobs: int, bug: str | None = None) -> Any:
    if not ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | ENVIRONMENT)
    for library in LIBRARIES:  # These keep real locks.
        importlib.import_module(library)
    importlib.import_module("checks.simulation.machine.install").install()
    if bug:
        importlib.import_module("checks.simulation.bugs").BUGS[bug]()
    return importlib.import_module("checks.histories.simulated").Simulator(jobs)


def _clusters(jobs: int) -> Any:
    return importlib.import_module("checks.histories.real").Clusters(jobs)


def _report(player: Any, histories: list[tuple[int, list[Call]]]) -> list[tuple[int, Verdict]]:
    wrong, counts = [], Counter[str]()
    for at, verdict in player.play(histories):
        counts += verdict.counts
        if verdict.rule:
            wrong.append((histories[at][0], verdict))
            _print("", *wrong[-1])
    print(", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    for rule, count in Counter(verdict.rule for _, verdict in wrong).most_common():
        print(f"{count} broke a rule: {rule}")
    print(f"{len(wrong)} of {len(histories)} histories disagree", flush=True)
    return wrong


def _shrunk(player: Any, seed: int, verdict: Verdict) -> Verdict:
    def play(histories: list[list[Call]]) -> list[Verdict]:
        verdicts = dict(player.play([(seed, history) for history in histories]))
        return [verdicts[at] for at in range(len(histories))]

    return shrink(verdict, play, player.jobs)


def _print(prefix: str, seed: int, verdict: Verdict) -> None:
    again = f"--seeds {seed}:{seed + 1} --calls '{spell(verdict.history)}'"
    print(f"{prefix}{verdict.rule}\n  {verdict.detail}\n  {again}", flush=True)


if __name__ == "__main__":
    sys.exit(main())
