"""Times parsing, matching and judging requests, on one core."""

import statistics
import timeit

import numpy as np

from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.query import Schedule, Timing, VariableIndex, judge, parse_request

SIMULATION = {"class": "d1", "dataset": "climate-dt", "activity": "baseline", "experiment": "hist"}
SIMULATION |= {
    "generation": "2",
    "realization": "1",
    "expver": "0001",
    "stream": "clte",
    "type": "fc",
}
SIMULATION |= {"resolution": "standard", "levtype": "sfc"}
AXES = ("date", "time")
NAMES = {167: "2t", 130: "t", 151: "msl", 228: "tp"}


def variable(model, param):
    key = SIMULATION | {"model": model, "param": str(param), "gridspec": "h64"}
    return Variable(key, AXES, NAMES.get(param, ""))


def report(name, work, repeats):
    runs = timeit.repeat(work, number=1, repeat=repeats)
    print(f"{name:50} {statistics.median(runs) * 1000:8.3f} ms")


def share_of(site, variables, moments):
    series = [SeriesRows(v, "run", 0, 1, 0, 0) for v in variables]
    return SiteResult(site, series, [moments.pack(), b""], [Schedule.of(moments).pack()])


def index_of(variables):
    index = VariableIndex()
    for number, held in enumerate(variables):
        index.add(number, held)
    return index


def main():
    bases = np.arange("1990", "2020", dtype="M8[D]").astype("M8[s]").astype(np.int64)
    days = Moments(bases, np.zeros_like(bases))
    thirds = [days[:3650], days[3650:7300], days[7300:]]
    params, models = list(NAMES), ["icon", "ifs-nemo"]
    wanted = [variable(model=m, param=p) for m in models for p in params]
    others = [variable(model=f"m{n // 100}", param=n % 100) for n in range(100_000)]
    index = index_of(wanted + others)
    shares = [share_of(f"site{n}", wanted, third) for n, third in enumerate(thirds)]
    raw = SIMULATION | {"model": models, "param": "2t/t/msl/tp", "time": "0000"}
    raw |= {"date": "19900101/to/20191231", "feature": {"type": "timeseries", "points": [[48, 2]]}}
    request = parse_request(raw)

    def main_job():
        request = parse_request(raw)
        for third in thirds:
            index.match(request), index.alternatives(request), request.mask(Timing(AXES), third)
        assert not judge(request, shares, {}).missing

    report("main job: parse", lambda: parse_request(raw), 500)
    report("main job: match among 100,008 variables", lambda: index.match(request), 500)
    report("main job: judge 3 shares", lambda: judge(request, shares, {}), 500)
    report("main job: parse, 3 x (match, mask), judge", main_job, 500)

    def with_sets():
        delivered = {(n, base) for n in range(8) for t in thirds for base in t.base.tolist()}
        assert not {(n, base) for n in range(8) for base in bases.tolist()} - delivered

    report("main job, for comparison: a set of keys", with_sets, 9)

    many = [share_of("site", others[:10_000], days)]
    for name, last in (("whole", "20191231"), ("each lacking a day", "20200101")):
        wide = parse_request(f"model=all, param=all, date=19900101/to/{last}")
        report(f"judge 10,000 variables, {name}", lambda wide=wide: judge(wide, many, {}), 9)

    hours = np.flatnonzero(np.random.default_rng(0).random(2_000_000) < 0.5) * 3600
    holed = [share_of("site", wanted[:1], Moments(hours, np.zeros_like(hours)))]
    ages = parse_request("date=19700101/to/21980227, time=0/to/23")
    report("judge a million random gaps", lambda: judge(ages, holed, {}), 3)
    listed = judge(ages, holed, {}).missing
    print(f"  {sum(m.count for m in listed):,} keys in {len(listed)} entries")
    held = Schedule.of(days).pack()
    report(
        "add a step to a schedule",
        lambda: Schedule.unpack(held).with_steps(Schedule.of(days[:1])),
        500,
    )


if __name__ == "__main__":
    main()
