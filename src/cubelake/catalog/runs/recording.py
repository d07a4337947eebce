"""How a simulation's record changes at this site, and what that does to the site's fields."""

import bisect
from collections.abc import Iterable, Iterator, Sequence
from operator import itemgetter

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import AddFacts, Learn, NoteSenders
from cubelake.catalog.rules import scheduling
from cubelake.catalog.runs import (
    apply_orders,
    elsewhere,
    field_attempts,
    fresh_starts,
    hiding,
    late_withdrawals,
    mixing,
    overtaking,
    projects,
    site_orders,
)
from cubelake.catalog.runs.overtaking import Comparison
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.tables import Tables
from cubelake.runs import attempts, doubt, holes
from cubelake.runs.attempts import Claims, claims_in
from cubelake.runs.record import (
    FieldSelection,
    RunName,
    RunRecord,
    Versions,
    is_news,
    merge,
    stamped,
    with_uploaders,
)


def record_of(tables: Tables, run: RunName) -> RunRecord:
    return tables.runs.get(run.name, {}).get(run.project) or RunRecord(run)


def _records_of(tables: Tables, name: str) -> Iterable[RunRecord]:
    return tables.runs.get(name, {}).values()


def epoch_of(tables: Tables, runs: Iterable[RunName]) -> complex:
    """Returns the rank of the highest attempt at any of these simulations. See stamps.py."""
    ranks = [claims_in(record_of(tables, run).claims)["rank"].max(initial=0) for run in runs]
    return complex(np.max([0j, *ranks]))


def facts_applied(tables: Tables, run: RunName, as_of: int | None = None) -> Versions:
    """Returns the last urgent facts that the site had applied, now or after that entry."""
    steps = tables.facts_applied.get(run, ())
    count = len(steps) if as_of is None else bisect.bisect_right(steps, as_of, key=itemgetter(0))
    return steps[count - 1][1] if count else {}


def is_surely_open(tables: Tables, name: str) -> bool:
    """Whether no project can have these keys, even at a site that cannot be asked."""
    others = (one for one in _records_of(tables, name) if one.run.project)
    taken = (one.reserved or one.sites for one in others if not doubt.is_stand_in(one.run.project))
    return record_of(tables, RunName(name)).agreed and not any(taken)


def hidden_by(
    state: State, facts: RunRecord, spared: Sequence[FieldSelection] = ()
) -> list[FieldSelection]:
    """Returns the fields of this site that facts are meant to hide, if they are added now.

    A claim on keys that were found free is not, so a field that has come since stops its commit.
    """
    selections = overtaken_by(state, facts, spared)
    named = (fields for order in apply_orders.orders_in([facts]) for fields in order.fields)
    selections += apply_orders.held_of(state, facts.run.name, named)
    orders = (order for own in facts.withdrawals.values() for order in own)
    return selections + [one for o in orders if o.site == state.tables.site for one in o.fields]


@revised
def overtaken_by(
    state: State, facts: RunRecord, spared: Sequence[FieldSelection]
) -> list[FieldSelection]:
    before, new = record_of(state.tables, facts.run), claims_in(facts.claims)
    return overtaking.apart_from(overtaking.overtaken(state, before, new, facts.scopes), spared)


def comparisons_for(state: State, news: RunRecord) -> list[Comparison]:
    """Returns the fields whose bytes must be compared with those that the news's restarts carry."""
    if not any(one.unchanged for one in news.scopes.values()):
        return []
    before, unheard = as_it_stands(state, news)
    return overtaking.to_compare(state, before, attempts.joined(unheard.values()), news.scopes)


def as_it_stands(state: State, news: RunRecord) -> tuple[RunRecord, dict[str, Claims]]:
    """Returns the record that ranks this site's fields, and each site's claims that are new.

    Fields in doubt count if they may be of the run, since nothing is compared when a doubt ends.
    """
    before = holes.as_before(record_of(state.tables, news.run), news)
    if doubtful := may_become(state, news.run):
        before = replace(record_of(state.tables, doubtful), seen=before.seen)
    known, seen = claims_in(before.claims), before.seen
    return before, {
        site: unheard_claims(known, news, site, seen.get(site, 0.0)) for site in news.seen
    }


def record_here(state: State, name: str) -> RunRecord:
    """Returns the record of the run that this site's fields with that default name are of."""
    streams = state.by_default_name.get(name)
    project = state.tables.simulations[streams[0].source].project if streams else ""
    return record_of(state.tables, RunName(name, project))


def may_become(state: State, run: RunName) -> RunName | None:
    here = record_here(state, run.name).run
    return here if doubt.may_become(here.project, run.project) else None


@revised
def add_facts(state: State, added: AddFacts) -> None:
    """Takes facts that were stated at this site."""
    before = record_of(state.tables, added.facts.run)
    news = stamped(before, added.facts, added.site, added.at, urgent=added.urgent)
    _learn(state, news, added.spared)


@revised
def take_news(state: State, told: Learn) -> None:
    """Takes facts that other sites have stated."""
    run, due = told.news.run, [one.fields for one in comparisons_for(state, told.news)]
    if told.different is not None:
        judged = told.same + told.different
        if any(overtaking.apart_from(fields, judged) for fields in due):
            return  # A field has been saved since the comparison.
    spared = hiding.readable_among(state, told.same)
    if due and may_become(state, run):
        earlier = state.tables.spared_in_doubt.get(run, ())
        kept = overtaking.apart_from(earlier, told.different or ()) + spared
        state.tables.spared_in_doubt[run] = tuple(kept)
    _learn(state, told.news, spared, is_told=True)


def note_senders(state: State, told: NoteSenders) -> None:
    record = record_here(state, told.name)
    before = field_attempts.among(state, record, (one.fields for one in told.equal))
    unnumbered = [one.only(one.last.imag < 0).selection for one in before]
    field_attempts.share(state, record, told.equal)
    mixing.mark(state, record, unnumbered)
    streams = hiding.by_stream(state, (one.fields for one in told.equal))
    mixing.end_mended(state, record, (stream for stream, _ in streams))


def _learn(
    state: State,
    news: RunRecord,
    spared: Sequence[FieldSelection],
    *,
    is_told: bool = False,
) -> None:
    """Merges news into the site's copy of a record. Every change of a record comes through here."""
    tables, run = state.tables, news.run
    before = holes.as_before(stored := record_of(tables, run), news)
    if not is_news(before, news):
        return
    store(state, after := merge(stored, news))
    if after.schedule != before.schedule:
        scheduling.learn(state, run, after.schedule, before.schedule)
    known = claims_in(before.claims)
    for site in sorted(news.seen, key=news.seen.__getitem__):
        new = unheard_claims(known, news, site, seen := before.seen.get(site, 0.0))
        _hide_overtaken(state, before, new, after, site, spared)
        if orders := news.withdrawals.get(site):
            site_orders.obey_new(state, run, orders, seen, epoch_of(tables, [run]))
    given = (
        apply_orders.obey(state, before, news, epoch_of(tables, [run]), is_told=is_told)
        if news.orders
        else []
    )
    for obeyed in given:
        if facts := late_withdrawals.answer(state, run, obeyed):
            add_facts(state, AddFacts(facts, tables.site, obeyed.stamp))
    _note_overlaps(state, before, after, added_claims(known, claims_in(news.claims)))
    for obeyed in (one for one in given if one.kind == "reinstated"):
        streams = apply_orders.streams_of_run(state, run.name).reaching(*obeyed.ends, 0)
        mixing.mark_reinstated(state, record_here(state, run.name), streams)
    projects.publish(state, sorted(news.published - before.published), run.project)
    settle_doubts(state, run.name)


def _hide_overtaken(
    state: State,
    before: RunRecord,
    new: Claims,
    after: RunRecord,
    site: str,
    spared: Sequence[FieldSelection],
) -> None:
    for rank in np.unique(new["rank"]) if before.run.name in state.by_default_name else ():
        own = attempts.chosen(new, new["rank"] == rank)
        restarts, scopes = attempts.chosen(own, attempts.is_restart(own)), after.scopes
        if len(restarts):
            taken = fresh_starts.reached_to_the_end(state, before, restarts, scopes)
            taken += overtaking.hide_restarted(state, before, restarts, scopes, site, spared)
            if taken:
                fresh_starts.start_afresh(state, before.run, restarts, scopes, taken)


def _note_overlaps(state: State, before: RunRecord, after: RunRecord, new: Claims) -> None:
    if field_attempts.streams_reached(state, after.run, new):
        elsewhere.note_overlaps(state, before, after, new)
        mixing.follow_claims(state, after, new)


@revised
def merged(state: State, record: RunRecord, news: RunRecord) -> RunRecord:
    return merge(record, news)


def store(state: State, record: RunRecord) -> None:
    state.put_record(record.run, record)
    before = facts_applied(state.tables, record.run)
    urgent = record.urgent.items()
    now = before | {site: stamp for site, stamp in urgent if record.seen.get(site, 0.0) >= stamp}
    if now != before:
        state.tables.last_stamp = max(state.tables.last_stamp, now.get(state.tables.site, 0.0))
        steps = state.tables.facts_applied.get(record.run, ())
        state.tables.facts_applied[record.run] = (*steps, (state.index, now))


def unheard_claims(known: Claims, news: RunRecord, site: str, seen: float) -> Claims:
    """Returns a site's new claims. One that has grown longer begins where it used to end."""
    claims = claims_in(news.claims)
    new = attempts.chosen(
        claims, (claims["site"] == attempts.code_of(site)) & (claims["stamp"] > seen)
    )
    for claim, earlier in _with_earlier_forms(known, new):
        claim["first"] = earlier["last"]
    return new


def added_claims(known: Claims, told: Claims) -> Claims:
    """Returns the claims without any step that was known of them."""
    new = told.copy()
    for claim, earlier in _with_earlier_forms(known, new):
        claim["first"] = earlier["last"] + (claim["stride"] or 1)
    return attempts.chosen(new, new["first"] <= new["last"])


def _with_earlier_forms(known: Claims, claims: Claims) -> Iterator[tuple[np.void, np.void]]:
    for claim in claims:
        at = known["born"].searchsorted(claim["born"])
        if at < len(known) and (known[at]["born"], known[at]["site"]) == claim.item()[:2]:
            yield claim, known[at]


def settle_doubts(state: State, name: str, *, after_commit: bool = False) -> None:
    """Gives steps that were saved in doubt to their project, once any site's record shows it.

    It follows every change of a record and every commit, so it does not matter which came first.
    """
    tables, streams = state.tables, state.by_default_name.get(name)
    here = tables.simulations[streams[0].source].project if streams else ""
    # A doubt with writers is from older stored entries, which must have the effect that they had.
    is_older = bool(record_of(tables, RunName(name, here)).writers)
    if not (streams and doubt.is_stand_in(here)) or (is_older and after_commit):
        return
    # Runs that were saved under one name have one owner, so all of them must be open for any to be.
    kinds = (one for own in streams.sources for one in state.by_simulation[own].of_each_kind())
    names = [name] if is_older else sorted({own for one in kinds for own in one.default_names})

    def is_open(own: str) -> bool:
        """A site adds itself to the open record once it has asked all the others."""
        openly = record_of(tables, RunName(own))
        is_known = tables.site in openly.sites or (is_older and here in openly.writers)
        return is_known or is_surely_open(tables, own)

    owners = (one.run.project for own in names for one in _records_of(tables, own) if one.sites)
    if (project := doubt.settled(here, owners, is_open=all(map(is_open, names)))) is not None:
        pairs = [[record_of(tables, RunName(own, one)) for one in (here, project)] for own in names]
        for doubtful, record in pairs:
            hide_what_lost(state, doubtful, record)
        for doubtful, record in pairs:
            _join(state, doubtful, record)


@revised
def hide_what_lost(state: State, doubtful: RunRecord, record: RunRecord) -> None:
    """Hides the steps in doubt that higher attempts had claimed under the run's real owner."""
    theirs, both = claims_in(record.claims), merge(doubtful, record)
    spared = state.tables.spared_in_doubt.pop(record.run, ())
    for site in sorted(record.seen):
        news = attempts.chosen(theirs, theirs["site"] == attempts.code_of(site))
        _hide_overtaken(state, doubtful, news, both, site, spared)
    _note_overlaps(state, doubtful, both, theirs)


def _join(state: State, doubtful: RunRecord, record: RunRecord) -> None:
    """Makes one simulation of the two, as if this site had known all along."""
    projects.reassign(state, doubtful.run, record)
    here = state.tables.site
    facts = with_uploaders(doubtful, here)
    facts = replace(facts, run=record.run, sites=frozenset([here]), withdrawals={}, spent={})
    now = max(doubtful.seen.values(), default=0.0)
    news = stamped(record, facts, here, now, urgent=True)
    store(state, joined := merged(state, record, news))
    if joined.schedule:
        scheduling.learn(state, record.run, joined.schedule, b"")
