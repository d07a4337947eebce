"""Points at new places in a running simulation's unsealed 100 MB fields, every value checked.

python points.py LAKE write          # once, on a lake with `sealing: false`
python points.py LAKE RATE SECONDS   # requests an hour
"""

import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

import numpy as np

import cubelake
from benchmarks.true_size import FIRST_DAY, Answer, Trial, check, make_files, write

STEPS, LEVELS, RUN = 24, 4, "news"
files = make_files(Path(tempfile.gettempdir()) / "cubelake-true-size", 2048, 3)
trial = Trial({"lake": sys.argv[1]}, files, LEVELS, STEPS, 86400, 0, 0, np.inf)


def ask(lake, due):
    place = [np.degrees(np.arcsin(random.uniform(-1, 1))), random.uniform(-180, 180)]
    request = {"expver": RUN, "param": "t", "levelist": "all", "date": "all"}
    found = lake.extract(request, feature={"type": "timeseries", "points": [place]}).series()
    answers = []
    for series in found:
        days = (series.times.astype("M8[D]") - np.datetime64(FIRST_DAY, "D")).astype(int).tolist()
        level, cell = int(series.key["levelist"]), int(series.index[0])
        answers.append(Answer(RUN, level, cell, days, series.values[:, 0], due, time.time()))
    assert [len(one.days) for one in answers] == [STEPS] * LEVELS
    return answers


if sys.argv[2] == "write":
    sys.modules[write.__module__].simulations = lambda: [RUN]
    write(trial, 0, SimpleQueue())
else:
    rate, start = float(sys.argv[2]) / 3600, time.time()
    lake, pool, asked, due = cubelake.connect(sys.argv[1]), ThreadPoolExecutor(200), [], start
    while (due := due + random.expovariate(rate)) < start + float(sys.argv[3]):
        time.sleep(max(0, due - time.time()))
        asked.append((due - start, pool.submit(ask, lake, due)))
    waits = {}
    for at, future in asked:
        wait = np.inf if future.exception() else future.result()[0].answered - start - at
        waits.setdefault(int(at // 15) * 15, []).append(wait)
    for at, own in waits.items():
        print(f"from {at} s: {len(own)} asked, p50 {np.median(own):.3f}, longest {max(own):.3f}")
    answers = [one for _, future in asked if not future.exception() for one in future.result()]
    print(len(answers), "series checked:", list(check(trial, [], answers)) or "all exact")
