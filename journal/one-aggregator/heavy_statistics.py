"""One analyst who asks for heavy statistics without a pause. Run it beside `cubelake bench mix`."""

import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import click

import cubelake
from benchmarks.geometry import basin
from cubelake.demo.archive import Archive

HEAVY = [
    (50, "area-mean/monthly-std"),  # about 9,000 cells
    (16.6, "yearly-p90/overall-trend"),
    (16.6, [{"time": "spell", "above": 280, "period": "year"}, {"area": "max"}]),
    (25, "calendar-month-std"),
]


@click.command(help=__doc__)
@click.argument("folder")
@click.option("--seconds", default=60)
@click.option("--at-once", default=8)
def main(folder: str, seconds: int, at_once: int) -> None:
    admin, end = cubelake.connect(folder), time.monotonic() + seconds
    lake = admin.with_token(admin.issue_token("heavy", "read")["token"])

    def ask(first: int) -> list[str]:
        outcomes = []
        for radius, reduce in itertools.islice(itertools.cycle(HEAVY), first, None):
            if time.monotonic() > end:
                break
            try:
                lake.extract(Archive().request(), feature=basin(500, radius), reduce=reduce)
                outcomes.append("answered")
            except cubelake.Overloaded:
                outcomes.append("refused")
        return outcomes

    with ThreadPoolExecutor(at_once) as pool:
        print(dict(Counter(itertools.chain.from_iterable(pool.map(ask, range(at_once))))))


if __name__ == "__main__":
    main()
