"""How a simulation's record changes at this site, and what that does to the site's fields."""

import bisect
from collections.abc import Iterable
from operator import itemgetter

import numpy as np

from cubelake.catalog.records import AddFacts
from cubelake.catalog.rules import scheduling
from cubelake.catalog.simulations import hiding, overtaking, projects
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.tables import Tables
from cubelake.simulations import attempts, doubt
from cubelake.simulations.attempts import Claims, claims_in
from cubelake.simulations.record import (
    FieldSelection,
    RunName,
    RunRecord,
    Versions,
    is_news,
    merge,
    stamped,
)


def record_of(tables: Tables, run: RunName) -> RunRecord:
    return tables.runs.get(run.name, {}).get(run.project) or RunRecord(run)


def epoch_of(tables: Tables, runs: Iterable[RunName]) -> complex:
    """Returns the rank of the highest attempt at any of these simulations. See epochs.py."""
    ranks = [claims_in(record_of(tables, run).claims)["rank"].max(initial=0) for run in runs]
    return complex(np.max([0j, *ranks]))


def heeded(tables: Tables, run: RunName, as_of: int | None = None) -> Versions:
    """Returns the last urgent facts that the site had applied, now or after that entry."""
    steps = tables.heeded.get(run, ())
    count = len(steps) if as_of is None else bisect.bisect_right(steps, as_of, key=itemgetter(0))
    return steps[count - 1][1] if count else {}


def is_surely_open(tables: Tables, name: str) -> bool:
    """Whether no project can have these keys, even at a site that cannot be asked."""
    others = (one for owner, one in tables.runs.get(name, {}).items() if owner)
    taken = (one.reserved or one.sites for one in others if not doubt.is_stand_in(one.run.project))
    return record_of(tables, RunName(name)).agreed and not any(taken)


def hidden_by(state: State, facts: RunRecord) -> list[FieldSelection]:
    """Returns the fields of this site that facts would hide, if they were added now."""
    before = claims_in(record_of(state.tables, facts.run).claims)
    selections = overtaking.overtaken(state, facts.run, before, claims_in(facts.claims))
    orders = (order for own in facts.withdrawals.values() for order in own)
    return selections + [one for o in orders if o.site == state.tables.site for one in o.fields]


def add_facts(state: State, added: AddFacts) -> None:
    """Takes facts that were stated at this site."""
    before = record_of(state.tables, added.facts.run)
    learn(state, stamped(before, added.facts, added.site, added.at, urgent=added.urgent))


def learn(state: State, news: RunRecord) -> None:
    """Merges news into the site's copy of a record. Every change of a record comes through here."""
    tables, run = state.tables, news.run
    if not is_news(before := record_of(tables, run), news):
        return
    _store(state, after := merge(before, news))
    if after.schedule != before.schedule:
        scheduling.learn(state, run, after.schedule, before.schedule)
    known = claims_in(before.claims)
    for site in sorted(news.seen, key=news.seen.__getitem__):
        seen = before.seen.get(site, 0.0)
        overtaking.hide_overtaken(state, run, known, _unheard(known, news, site, seen), site)
        for order in news.withdrawals.get(site, ()):
            if order.site == tables.site and order.stamp > seen:
                hiding.obey(state, order, epoch_of(tables, [run]))
            if order.copies and order.stamp > seen:
                hiding.obey_for_copies(state, run, order, epoch_of(tables, [run]))
    projects.publish(state, sorted(news.published - before.published), run.project)
    _settle_doubts(state, run.name)


def _store(state: State, record: RunRecord) -> None:
    state.put_record(record.run, record)
    before = heeded(state.tables, record.run)
    urgent = record.urgent.items()
    now = before | {site: stamp for site, stamp in urgent if record.seen.get(site, 0.0) >= stamp}
    if now != before:
        state.tables.last_stamp = max(state.tables.last_stamp, now.get(state.tables.site, 0.0))
        steps = state.tables.heeded.get(record.run, ())
        state.tables.heeded[record.run] = (*steps, (state.index, now))


def _unheard(known: Claims, news: RunRecord, site: str, seen: float) -> Claims:
    """Returns a site's new claims. One that has grown longer begins where it used to end."""
    claims = claims_in(news.claims)
    new = attempts.chosen(
        claims, (claims["site"] == attempts.code_of(site)) & (claims["stamp"] > seen)
    )
    for claim in new:
        at = known["born"].searchsorted(claim["born"])
        if at < len(known) and (known[at]["born"], known[at]["site"]) == claim.item()[:2]:
            claim["first"] = known[at]["last"]
    return new


def _settle_doubts(state: State, name: str) -> None:
    """Gives steps that were saved in doubt to their project, once any site's record shows it."""
    tables, streams = state.tables, state.by_default_name.get(name)
    if streams and len(records := tables.runs[name]) > 1:
        here = tables.simulations[streams[0].source].project
        owners = (one.run.project for one in records.values() if one.sites)
        # A site adds itself to the open record once it has asked all the others.
        openly = record_of(tables, RunName(name))
        is_open = tables.site in openly.sites or is_surely_open(tables, name)
        project = doubt.settled(here, owners, is_open=is_open)
        if project is not None:
            _join(state, *(record_of(tables, RunName(name, one)) for one in (here, project)))


def _join(state: State, doubtful: RunRecord, record: RunRecord) -> None:
    """Makes one simulation of the two, as if this site had known all along."""
    own, theirs, here = claims_in(doubtful.claims), claims_in(record.claims), state.tables.site
    for site in sorted(record.seen):
        news = attempts.chosen(theirs, theirs["site"] == attempts.code_of(site))
        overtaking.hide_overtaken(state, doubtful.run, own, news, site)
    projects.reassign(state, doubtful.run, record)
    facts = RunRecord(
        record.run, frozenset([here]), schedule=doubtful.schedule, claims=own.tobytes()
    )
    now = max(doubtful.seen.values(), default=0.0)
    _store(state, joined := merge(record, stamped(record, facts, here, now, urgent=True)))
    if joined.schedule:
        scheduling.learn(state, record.run, joined.schedule, b"")
