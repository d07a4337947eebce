"""Runs the histories of some seeds on a local cluster of two sites."""

import argparse
import sys
import tempfile
from pathlib import Path

from checks.histories.model import SITES
from checks.histories.playing import play
from cubelake.local import LocalCluster


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="1:11", help="A:B, without B")
    seeds = range(*map(int, parser.parse_args().seeds.split(":")))
    wrong = 0
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(Path(folder))
        cluster.configure(sites=SITES, gateways=1)
        try:
            cluster.up()
            for seed in seeds:
                told = play(cluster, seed)
                wrong += bool(told)
                print(
                    f"seed {seed} {'disagrees' if told else 'agrees'}",
                    *told,
                    sep="\n  ",
                    flush=True,
                )
        finally:
            cluster.__exit__()
    print(f"{wrong} of {len(seeds)} histories disagree")
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main())
