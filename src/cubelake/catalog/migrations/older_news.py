"""How a run's record changed before format 6, when an upload's claims hid fields by themselves.

A site that first hears of such facts after its migration takes them by these rules too.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.migrations import findings, half_steps, older_attempts, takeovers
from cubelake.catalog.migrations.findings import Contest
from cubelake.catalog.migrations.forms import before
from cubelake.catalog.records import AddFacts, Learn
from cubelake.catalog.rules import scheduling
from cubelake.catalog.runs import (
    apply_orders,
    fresh_starts,
    hiding,
    late_withdrawals,
    overtaking,
    projects,
    recording,
    site_orders,
)
from cubelake.catalog.runs.recording import added_claims, record_of, unheard_claims
from cubelake.catalog.state.indexed import State
from cubelake.runs import attempts, schedules
from cubelake.runs.attempts import Claims, claims_in
from cubelake.runs.record import FieldSelection, RunRecord, merge, stamped
from cubelake.runs.scopes import scopes_of

SCHEDULES_KEPT = 256  # orders in a record, before format 5
Spared = Sequence[FieldSelection]


def contested_by(state: State, news: RunRecord) -> list[Contest]:
    """Returns the fields whose keys the uploads in the news take."""
    if state.tables.format < 5 or news.run.name not in state.by_default_name:
        return []
    ranking, unheard = recording.as_it_stands(state, news)
    return findings.contested(state, ranking, news, unheard)


@before(6, recording.overtaken_by)
def _overtaken_by(state: State, facts: RunRecord, spared: Spared) -> list[FieldSelection]:
    known, new = record_of(state.tables, facts.run), claims_in(facts.claims)
    if state.tables.format < 5:
        return older_attempts.overtaken(state, known, new, spared)
    scopes = scopes_of(new, known.scopes | facts.scopes)
    free = [code for code, one in scopes.items() if one.variables and not one.replaces_step]
    meant = attempts.chosen(new, ~attempts.has_scope(new, free))
    return overtaking.apart_from(takeovers.overtaken(state, known, meant, scopes), spared)


@before(6, recording.add_facts)
def _add_facts(state: State, added: AddFacts) -> None:
    known = record_of(state.tables, run := added.facts.run)
    news = stamped(known, added.facts, added.site, added.at, urgent=added.urgent)
    contested = [] if added.same is None else contested_by(state, news)
    found = findings.stated(state, run, contested, added.same or ())
    learn(state, news, added.spared, found, added.at)
    if added.digests:
        findings.keep_digests(state.tables.kept_digests, run.name, added.digests)


@before(6, recording.take_news)
def _take_news(state: State, told: Learn) -> None:
    run, contested = told.news.run, contested_by(state, told.news)
    if told.different is not None:
        judged = told.same + told.uncompared + told.different
        if any(overtaking.apart_from(one.fields, judged) for one in contested):
            return  # A field has been saved since the comparison.
    spared, found = hiding.readable_among(state, told.same + told.uncompared), RunRecord(run)
    if contested and recording.may_become(state, run):
        earlier = state.tables.spared_in_doubt.get(run, ())
        kept = overtaking.apart_from(earlier, told.different or ()) + spared
        state.tables.spared_in_doubt[run] = tuple(kept)
    else:
        found = findings.stated(state, run, contested, told.same)
    learn(state, told.news, spared, found, told.at, is_told=True)
    findings.note_uncompared(state, contested, told)


@before(5, recording.merged)
def _merged(state: State, record: RunRecord, news: RunRecord) -> RunRecord:
    both = merge(record, news)
    if record.schedule == news.schedule or not (record.schedule and news.schedule):
        return both
    orders, keeps_lasting = schedules.orders_in(both.schedule), state.tables.format == 4
    lasting = [at for at, order in enumerate(orders) if keeps_lasting and order.is_for_good]
    places = {*range(len(orders))[-SCHEDULES_KEPT:], *lasting[-SCHEDULES_KEPT:]}
    return replace(both, schedule=schedules.pack([orders[at] for at in sorted(places)]))


def learn(
    state: State,
    news: RunRecord,
    spared: Spared,
    found: RunRecord,
    now: float,
    *,
    is_told: bool = False,
) -> None:
    """`found` has the site's findings."""
    tables, run = state.tables, news.run
    known = record_of(tables, run)
    bare = [replace(one, claims=b"", scopes={}, withdrawals={}, orders={}) for one in (known, news)]
    if recording.merged(state, *bare) == bare[0]:
        return
    after = recording.merged(state, known, news)
    if found.claims:
        found = stamped(after, found, tables.site, now, urgent=True)
        after = recording.merged(state, after, found)
    recording.store(state, after)
    if after.schedule != known.schedule:
        scheduling.learn(state, run, after.schedule, known.schedule)
    claims, epoch = claims_in(known.claims), recording.epoch_of(tables, [run])
    for site in sorted(news.seen, key=news.seen.__getitem__):
        new = unheard_claims(claims, news, site, seen := known.seen.get(site, 0.0))
        _hide_overtaken(state, known, new, after, site, spared)
        site_orders.obey_new(state, run, news.withdrawals.get(site, ()), seen, epoch)
    _note_half_steps(state, after, added_claims(claims, claims_in(news.claims + found.claims)))
    given = apply_orders.obey(state, known, news, epoch, is_told=is_told) if news.orders else []
    for obeyed in given:
        if facts := late_withdrawals.answer(state, run, obeyed):
            _add_facts(state, AddFacts(facts, tables.site, obeyed.stamp))
    projects.publish(state, sorted(news.published - known.published), run.project)
    recording.settle_doubts(state, run.name)


def _hide_overtaken(
    state: State, known: RunRecord, new: Claims, after: RunRecord, site: str, spared: Spared
) -> None:
    if state.tables.format < 5:
        return older_attempts.hide_overtaken(state, known, new, site, spared)
    for rank in np.unique(new["rank"]) if known.run.name in state.by_default_name else ():
        own, scopes = attempts.chosen(new, new["rank"] == rank), after.scopes
        restarts = attempts.chosen(own, attempts.is_restart(own))
        if taken := takeovers.hide_overtaken(state, known, own, scopes, site, spared):
            fresh_starts.start_afresh(state, known.run, restarts, scopes, taken)


def _note_half_steps(state: State, record: RunRecord, new: Claims) -> None:
    if state.tables.format >= 5 and len(new):
        half_steps.note_leftovers(state, record, new)
        half_steps.end_leftovers(state, record, new)


@before(6, recording.hide_what_lost)
def _hide_what_lost(state: State, doubtful: RunRecord, record: RunRecord) -> None:
    theirs, both = claims_in(record.claims), merge(doubtful, record)
    known = claims_in(doubtful.claims)
    by_site = {one: unheard_claims(known, record, one, 0.0) for one in record.seen}
    is_contested = state.tables.format >= 5 and record.run.name in state.by_default_name
    contested = findings.contested(state, doubtful, record, by_site) if is_contested else []
    spared = state.tables.spared_in_doubt.pop(record.run, ())
    found = findings.stated(state, doubtful.run, contested, spared)
    for site in sorted(record.seen):
        news = attempts.chosen(theirs, theirs["site"] == attempts.code_of(site))
        _hide_overtaken(state, doubtful, news, both, site, spared)
    both = replace(both, scopes=both.scopes | found.scopes)
    _note_half_steps(state, both, claims_in(record.claims + found.claims))
