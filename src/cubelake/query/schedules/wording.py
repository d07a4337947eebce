"""Schedules as receipts and listings show them, in the words that a writer declares them with."""

from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache

from cubelake.model.calendars import calendar_of_day
from cubelake.model.dating import Dating, dating_of
from cubelake.model.field import GRID_FILE_KEY, Variable
from cubelake.model.moments import DAY
from cubelake.protocol.api import RunSchedule
from cubelake.query.parse.spelling import axis_text
from cubelake.query.schedules.rules import Rule
from cubelake.query.schedules.schedule import Schedule
from cubelake.query.selection import Axis
from cubelake.query.window import OPEN

Family = tuple[str, str | None, tuple[str, ...]]  # a parameter, its level type and its time axes
NOT_YET_KNOWN = "not yet known"


def describe(simulation: str, held: Iterable[tuple[Variable, bytes]]) -> list[RunSchedule]:
    """One entry for each distinct schedule among these variables and their packed records."""
    records: defaultdict[Family, set[bytes]] = defaultdict(set)
    samples: dict[Family, Variable] = {}
    for variable, packed in held:
        family = variable.key["param"], variable.key.get("levtype"), variable.axes
        records[family].add(packed)
        samples[family] = variable
    params: defaultdict[tuple[str, bool], set[str]] = defaultdict(set)
    for family, sample in samples.items():
        if {"date", "year"} & {*sample.axes} and GRID_FILE_KEY not in sample.key:
            shown = _shown(frozenset(records[family]), sample.axes, dating_of(sample))
            is_named = sample.short_name not in ("", "unknown", "~")
            params[shown].add(sample.short_name if is_named else sample.key["param"])
    return [RunSchedule(simulation, sorted(own), *shown) for shown, own in sorted(params.items())]


@lru_cache(1024)
def _shown(records: frozenset[bytes], axes: tuple[str, ...], dating: Dating) -> tuple[str, bool]:
    """The text, and whether a writer declared any of it."""
    schedule = Schedule.merged(records)
    stretches: list[tuple[int, int, list[str]]] = []
    for first, last, rules in schedule.all_rules(axes, dating):
        texts = [_text(rule, schedule, axes) for rule in rules]
        if stretches and stretches[-1][2] == texts:
            first = stretches.pop()[0]
        stretches.append((first, last, texts))
    parts = [
        text if text.startswith("date=") else _dates(first, last) + text
        for first, last, texts in stretches
        if last >= schedule.first // DAY
        for text in texts
    ]
    *_, (_, _, as_shown) = schedule.all_rules(axes, dating)
    *_, (_, _, if_cautious) = schedule.rules(axes, dating, *schedule.calendar.days, cautious=True)
    is_unproven = as_shown != if_cautious and not schedule.declared
    return "; ".join(parts) + " so far" * is_unproven, schedule.declared.by_a_writer


def _text(rule: Rule, schedule: Schedule, axes: tuple[str, ...]) -> str:
    words = []
    if rule.dates and rule.dates.progressions:
        words.append(f"date={rule.dates.text('date')}")
    if rule.declares_bases or rule.months or schedule.stride:
        words.append(rule.interval_text())
    if rule.declares_steps:
        words.append(f"step={rule.steps.text('step')}")
    elif "step" in axes and rule.day_stride and rule.steps.listed_count > 1:
        *closed, (first, _, stride) = rule.steps.progressions
        last = f"{axis_text('step', first)}/to/{OPEN}/by/{axis_text('step', stride)}"
        before = Axis(tuple(closed)).text("step") + "/" if closed else ""
        words.append(f"step={before}{last}")
    return ", ".join(words) or NOT_YET_KNOWN


def _dates(first: int, last: int) -> str:
    ends = [
        OPEN if day in calendar_of_day(day).days else axis_text("date", day)
        for day in (first, last)
    ]
    return "" if ends == [OPEN, OPEN] else f"date={ends[0]}/to/{ends[1]}, "
