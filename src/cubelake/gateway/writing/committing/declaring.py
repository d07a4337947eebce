"""Keeps a writer's schedule with each variable that it has sent."""

from collections import defaultdict
from functools import cache

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Declare
from cubelake.query import Cadence
from cubelake.query.completeness.schedule import Schedule
from cubelake.query.parse.schedules import Declared, schedule_of


async def declare(catalog: Replica, declared: list[Declared], variables: list[int]) -> None:
    """Records the schedules that are new, which they are only for a run's first step."""

    @cache
    def is_news(cadence: bytes, schedule: Schedule) -> bool:
        known = Cadence.unpack(cadence).schedule
        return known.then(schedule) != known

    news: defaultdict[Schedule, list[int]] = defaultdict(list)
    for number in variables:
        schedule = schedule_of(declared, catalog.view.variable(number))
        if is_news(catalog.view.cadence(number), schedule):
            news[schedule].append(number)
    for schedule, numbers in news.items():
        await catalog.propose(Declare(numbers, schedule.pack()))
