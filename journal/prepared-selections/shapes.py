"""Milliseconds to plan and judge other shapes of selection in one warm process, on any version."""

import asyncio
import statistics
import time

from cubelake.catalog.view import View
from cubelake.gateway.coordinator.judging import Evidence, Judge
from cubelake.gateway.reading.planning.plans import Plans
from cubelake.query import parse_request
from tests.catalog.test_schedules import site, write
from tests.query.lake import every, variable


class Inline:
    async def run_mostly_short(self, work, *arguments):
        return work(*arguments)


def shapes():
    daily, hourly = every("2000-01-01", 4000), every("2000-01-01", 4000, hours=1)
    write(state := site(), [(variable(param=n), daily) for n in range(8)], "run")
    yield "8 series", state, "param=all"
    members = [variable(number=n // 50, levelist=n % 50) for n in range(2500)]
    write(state := site(), [(one, daily[:60]) for one in members], "run")
    yield "2,500 series", state, "param=167, number=all, levelist=all"
    write(state := site(), [(variable(param=n), hourly) for n in range(8)], "run")
    yield "noon of hourly output", state, "param=all, time=12"
    state = site()
    for at in range(1000):
        write(state, [(variable(param=n), daily[2 * at :][:2]) for n in range(8)], f"run-{at}")
    yield "1,000 streams", state, "param=all"


async def main():
    for name, state, keys in shapes():
        view, figures = View(state), []
        for case in "never repeated", "new dates", "the same dates":
            plans, judge, times = Plans("orca", 10**8), Judge(Inline(), None), []
            for turn in range(25):
                if case == "never repeated":
                    plans, judge = Plans("orca", 10**8), Judge(Inline(), None)
                day = 1 + turn * (case != "the same dates")
                request = parse_request(f"{keys}, valid=2000-01-{day:02}/to/..")
                began = time.process_time()
                result = (await plans.plan(view, request)).site_result
                assert not (await judge.rule(Evidence(request, False, [result], [], {}))).missing
                times.append(time.process_time() - began)
            figures.append(f"{case} {1000 * statistics.median(times):.2f}")
        print(f"{name}:", ", ".join(figures))


asyncio.run(main())
