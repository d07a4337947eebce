"""Judges reductions over time, by the definition in docs/reductions.md."""

import calendar
import math
from collections import defaultdict
from collections.abc import Iterator
from datetime import timedelta

import numpy as np
from msgspec.structs import replace

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import History, Step
from checks.promises.judge.oracle import Floats
from checks.promises.record import FIRST_DATE, Fault, Key, Period, Summary, digest_values

SUMMARY_LAG = 6.0  # seconds without a fault, in which sites meet again and exchange summaries


def judge_periods(history: History) -> Iterator[Finding]:
    for summary in history.all(Summary):
        if summary.error in (None, "incomplete", "conflict"):
            for promise, rule in _judge(history, summary):
                detail = (
                    f"{summary.request}; {summary.error}; missing: "
                    f"{list(map(str, summary.missing))}; got: {summary.periods}"
                )
                yield Finding(promise, rule, detail, summary.start)


def _judge(history: History, summary: Summary) -> Iterator[tuple[Promise, str]]:
    """One step alone shows no cadence, so its day is whole only if the gateway knew of a second.

    An answer says whether it did, and must have the one verdict that follows.
    """
    possible = _may_have_known(history, summary)
    if summary.error:
        yield from _breaches(history, summary, has_cadence=all(possible))
    elif len(possible) == 1:
        yield from _breaches(history, summary, has_cadence=possible[0])
    else:
        yield from _breaches(history, summary, has_cadence=summary.knew_two_steps)


def _may_have_known(history: History, summary: Summary) -> list[bool]:
    """Whether the gateway knew of a second step, as far as the faults and the writes decide it."""
    days = {key.day for key in _reachable(history, summary)}
    if len(summary.selection.days or ()) == 1:
        days = set(summary.selection.days or ())
    if len(days) != 1:
        return [True]
    series = history.asked(replace(summary.selection, days=None))
    others = [step for key, step in series.items() if key.day not in days]
    answering = {history.step_of[key].stream.id for key in _reachable(history, summary)}
    asked = {step.stream.id for step in history.asked(summary.selection).values()}
    for step in others:
        if step.stream.id in answering and step.visible < summary.start:
            return [True]
        if step.stream.id in asked and _was_heard_of(history, step, summary):
            return [True]
    return [False, True] if any(step.sent < summary.end for step in others) else [False]


def _was_heard_of(history: History, step: Step, summary: Summary) -> bool:
    """The entry site has since had time to fetch a summary of the step's site, and to keep it."""
    site, faults = step.stream.site, history.all(Fault)
    faults = [f for f in faults if f.start < summary.end and f.may_part(summary.entry, site)]
    since = max([step.visible] + [f.end for f in faults if f.may_be_inside(summary.entry)])
    return any(
        since <= at < summary.start - SUMMARY_LAG
        and not any(f.start < at + SUMMARY_LAG and at < f.end for f in faults)
        for at in [since, *(fault.end for fault in faults)]
    )


def _breaches(
    history: History, summary: Summary, has_cadence: bool
) -> Iterator[tuple[Promise, str]]:
    silent = any(missing.reason == "unreachable" for missing in summary.missing)
    right = _right_periods(history, summary)
    right = [period._replace(whole=period.whole and has_cadence) for period in right]
    short = silent or not all(period.whole for period in right)
    if summary.error:
        if summary.allow_partial or not (short and summary.missing):
            yield Promise.NEVER_SILENT, "a reduction is refused without ground"
        return
    if sorted(summary.periods) != sorted(right):
        yield Promise.EXACT, "a period's values, steps or wholeness are wrong"
    if (
        not summary.marked_partial == bool(summary.missing) == short
        or short > summary.allow_partial
    ):
        yield Promise.NEVER_SILENT, "a reduction's partial mark is wrong"


def _reachable(history: History, summary: Summary) -> list[Key]:
    gaps = list(map(Gap.of, summary.missing))
    return [
        key
        for key, step in history.asked(summary.selection).items()
        if not any(gap.covers(key) and gap.names_silent(step.stream.site) for gap in gaps)
    ]


def _right_periods(history: History, summary: Summary) -> list[Period]:
    *area, over_time = summary.request["reduce"].split("/")
    every, statistic = over_time.split("-")
    keys = _reachable(history, summary)
    messages = [history.genuine[key].grib for key in keys]
    rows: dict[tuple[int, str, int, int], list[Floats]] = defaultdict(list)
    cuts = history.oracle.cuts(messages, summary.request["feature"], *area)
    for key, (grid, values) in zip(keys, cuts, strict=True):
        rows[key.param, grid, *_period_of(key.day, every)].append(values)
    return [
        Period(param, first, len(some), len(some) == days, digest_values(_over(some, statistic)))
        for (param, _, first, days), some in rows.items()
    ]


def _period_of(day: int, every: str) -> tuple[int, int]:
    """Its first day, and its length."""
    if every == "daily":
        return day, 1
    date = FIRST_DATE + timedelta(day)
    return day - date.day + 1, calendar.monthrange(date.year, date.month)[1]


def _over(rows: list[Floats], statistic: str) -> Floats:
    totals = np.array([math.fsum(cell) for cell in np.transpose(rows)])
    results = {
        "mean": totals / len(rows),
        "sum": totals,
        "min": np.min(rows, axis=0),
        "max": np.max(rows, axis=0),
    }
    return results[statistic]
