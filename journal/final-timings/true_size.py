"""One round in the true-size layout, on whichever commit's `cubelake` is first on PATH.

    python true_size.py load|round FOLDER [OPTIONS OF `bench load`]

The load runs once for a commit. A round starts the lake anew, and prints milliseconds.
The nth round has the same seeds on every commit.
"""

import sys
import time
from pathlib import Path

from rounds import SECURE, bench, by_role, lake, misses, ms

SHAPE = ["--nodes", 4, *SECURE]


def once(folder, seed):
    seen = bench("once", folder, "--runs", 9, "--running", 0, "--seed", seed)
    print(seen["layout"], "calls", [own["calls"] for own in seen["fan_outs"].values()])
    for own in seen["timings"]:
        waits, disk = own["waits"], own["disk"]
        costs = f"reads {disk['reads']:.0f} MB {disk['bytes'] / 1e6:.1f}"
        print(own["page_cache"], own["kind"], ms(waits["p50"]), ms(waits["most"]), costs, end="")
        print(misses([waits]))


def mix(folder, seed):
    seen = bench("mix", folder, "--rate", 200_000, "--seconds", 15, "--ingest", 40, "--seed", seed)
    print("mix cpu", by_role(seen["cpu_per_request"]), f"calls {seen['calls_per_request']:.1f}")
    for kind, own in seen["waits"].items():
        print(" ", kind, own["requests"], ms(own["p50"]), ms(own["p99"]), end="")
        print(" late", ms(own["late_p99"]), misses([own]))
    print(str(seen["causes"])[:600])


def main(action, folder, *options):
    began, rounds = time.monotonic(), Path(f"{folder}.rounds")
    with lake(folder, *SHAPE):
        if action == "load":
            print(bench("load", folder, "--nside", 32, *options))
            rounds.write_text("0")
        else:
            number = int(rounds.read_text()) + 1
            rounds.write_text(str(number))
            for part, seed in (once, 100 + number), (mix, number):
                print(f"[{time.monotonic() - began:.0f}s]")
                part(folder, seed)
    print(f"[{time.monotonic() - began:.0f}s]")


if __name__ == "__main__":
    main(*sys.argv[1:])
