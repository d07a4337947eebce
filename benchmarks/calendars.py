"""CPU time of the work on dates in one request: eight daily series of 30 years, in each calendar.

python -m benchmarks.calendars [CALENDAR ...]
"""

import sys
import time
from collections.abc import Callable
from itertools import count

import numpy as np

from cubelake.model.calendars import BY_NAME, CALENDARS, DAY, Calendar
from cubelake.model.field import Variable, key_for
from cubelake.model.moments import Moments, time_key
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.query import Schedule, judge, parse_request

SERIES, DAYS, ROUNDS = 8, 10_800, 300


def request_in(calendar: Calendar) -> Callable[[], None]:
    """Each call parses, selects and judges a request that starts on another date."""
    key = {"model": "m", "gridspec": "g"} | key_for(calendar)
    variables = [Variable(key | {"param": str(n)}, ("date", "time")) for n in range(SERIES)]
    bases = (calendar.day(1990, 1, 1) + np.arange(DAYS + 5 * ROUNDS)) * DAY
    stored = Moments(bases, np.zeros_like(bases))
    schedule, starts = Schedule.of(stored).pack(), count()

    def ask() -> None:
        ends = bases[next(starts) + np.array([0, DAYS - 1])].tolist()
        dates = "/to/".join(time_key(("date",), end, 0)["date"] for end in ends)
        request = parse_request({"model": "m", "param": f"0/to/{SERIES - 1}", "date": dates})
        taken = stored[request.mask(request.timing(variables[0]), stored)]
        series = [SeriesRows(one, "run", 1, 0, 0, n * DAYS) for n, one in enumerate(variables)]
        rows = {"g": SERIES * DAYS}
        result = SiteResult("here", series, [b"", taken.pack()], [schedule], rows=rows)
        assert len(taken) == DAYS and not judge(request, [result], {}).missing

    return ask


def microseconds(ask: Callable[[], None]) -> float:
    began = time.process_time()
    for _ in range(ROUNDS):
        ask()
    return (time.process_time() - began) / ROUNDS * 1e6


if __name__ == "__main__":
    chosen = [BY_NAME[name] for name in sys.argv[1:]] or CALENDARS
    requests = {calendar: request_in(calendar) for calendar in chosen}
    runs = np.array([list(map(microseconds, requests.values())) for _ in range(5)])
    for calendar, own in zip(requests, runs.T, strict=True):
        print(f"{calendar.name:20} {np.median(own):5.0f} µs ({own.min():.0f} to {own.max():.0f})")
