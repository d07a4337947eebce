"""What a site notes of other sites: which write its simulations too, and which hold rival bytes.

Two sites must not save one key unseen by each other. Each asks the other first, and commits only if
it has not been asked about the same steps since it began to ask. Of two uploads that overlap, at
least one is then turned down, and asks again. One that keeps being turned down asks for a turn,
during which the other site's uploads of those steps wait.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from cubelake.catalog.records import NoteInquiry, NoteRivals, NoteWriter, Reach
from cubelake.catalog.runs import apply_orders, field_attempts, overtaking
from cubelake.catalog.runs.field_attempts import Ranked
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Flags
from cubelake.model.moments import Moments
from cubelake.runs import attempts
from cubelake.runs.attempts import NO_NUMBER, Claims
from cubelake.runs.holders import known_holders
from cubelake.runs.record import RunRecord, SentFields
from cubelake.runs.scopes import of_uploads, scopes_of

WRITERS_KEPT = 4096  # An older one has long been known by its steps.
INQUIRIES_KEPT = 2048
LATEST = 256  # of those, among which a request for a turn is looked for
LONGEST_TURN = 10.0  # seconds


def note_writer(tables: Tables, record: NoteWriter) -> None:
    tables.writers[record.name, record.site] = None
    if len(tables.writers) > WRITERS_KEPT:
        del tables.writers[next(iter(tables.writers))]


def note_inquiry(tables: Tables, record: NoteInquiry, entry: int) -> None:
    tables.inquiries.append((entry, record))
    del tables.inquiries[:-INQUIRIES_KEPT]


def inquirers(tables: Tables, since: int, reaches: list[Reach]) -> set[str]:
    """Returns the sites that may have asked about any of these steps after that entry."""
    later = list(itertools.takewhile(lambda one: one[0] > since, reversed(tables.inquiries)))
    return {
        inquiry.site
        for _, inquiry in later
        if len(later) == INQUIRIES_KEPT or _overlap(inquiry.reaches, reaches)
    }


def waiting_sites(tables: Tables, now: float, reaches: list[Reach]) -> dict[str, float]:
    """Returns the sites that have asked for a turn at any of these steps, and until when."""
    asked = (one for _, one in tables.inquiries[-LATEST:] if now < one.until <= now + LONGEST_TURN)
    return {one.site: one.until for one in asked if _overlap(one.reaches, reaches)}


def _overlap(reaches: list[Reach], others: list[Reach]) -> bool:
    return any(
        one.name == other.name and one.first <= other.last and other.first <= one.last
        for one, other in itertools.product(reaches, others)
    )


def note_rivals(tables: Tables, record: NoteRivals) -> None:
    known = tables.rivals.pop((record.name, record.site), b"")
    before, found, gone = (
        set(Moments.unpack(m).pairs()) for m in (known, record.found, record.gone)
    )
    if moments := sorted((before - gone) | found):
        tables.rivals[record.name, record.site] = Moments.of(moments).pack()


def note_overlaps(state: State, before: RunRecord, after: RunRecord, new: Claims) -> None:
    """What a site notes when it hears of uploads with keys that it holds too. It hides nothing.

    A field that the upload did not compare keeps its own attempts, and counts as a rival of the
    upload's until gateway/runs/reconciling.py has compared the two.

    Takes any sites' new claims, once their restarts and orders have been carried out.
    """
    new, here = of_uploads(new, after.scopes), state.tables.site
    replays = {code: one for code, one in scopes_of(new, after.scopes).items() if one.repeats}
    counting = [code for code, one in replays.items() if here in one.counted]
    has_compared = attempts.has_scope(new, counting) | (
        attempts.has_scope(new, [*replays]) & (new["site"] == attempts.code_of(here))
    )
    repeated = [
        one._replace(last=np.maximum(one.last, ranks)).only(one.are_readable & (ranks != NO_NUMBER))
        for one, ranks in field_attempts.near_claimed_keys(
            state, before, attempts.chosen(new, has_compared), after.scopes
        )
    ]
    for one, ranks in list(field_attempts.near_claimed_keys(state, before, new, after.scopes)):
        for own in _apart_from(one.only(ranks != NO_NUMBER).standing(), repeated):
            _keep_attempts(state, after, own)
    for one in repeated:
        _keep_attempts(state, after, one)
    unseen = attempts.chosen(new, ~has_compared)
    for one, _ in field_attempts.near_claimed_keys(state, after, unseen, after.scopes):
        if len((readable := one.only(one.are_readable)).steps):
            _note_uncompared(state, after, unseen, readable)


def note_copies(state: State, record: RunRecord, copies: Iterable[SentFields]) -> None:
    """Gives new fields the attempts that their originals have."""
    for copy in copies:
        for one in list(field_attempts.among(state, record, [copy.fields])):
            first, last = (np.full(len(one.steps), complex(*rank)) for rank in copy.senders)
            _keep_attempts(state, record, one._replace(first=first, last=last))


def _apart_from(fields: Ranked, others: list[Ranked]) -> list[Ranked]:
    rest = overtaking.apart_from([fields.selection], [one.selection for one in others])
    return [
        fields.only(np.isin(fields.steps, sequences_in(one.steps)))._replace(
            variables=sorted(one.variables or ())
        )
        for one in rest
    ]


def _keep_attempts(state: State, record: RunRecord, due: Ranked) -> None:
    """Notes the attempts of those fields for which the record would now give others."""
    for now in list(field_attempts.among(state, record, [due.selection])):
        own = due.only(np.isin(due.steps, now.steps))._replace(variables=now.variables)
        differ = (own.first != now.first) | (own.last != now.last)
        field_attempts.note_as_ranked(state, own.only(differ))


def _note_uncompared(state: State, record: RunRecord, claims: Claims, fields: Ranked) -> None:
    tables, name, moments = state.tables, record.run.name, fields.stream.moments(fields.steps)
    variables = [tables.variables[number].variable for number in fields.variables]
    given = apply_orders.orders_in(tables.runs[name].values())
    held = defaultdict[str, Flags](lambda: np.zeros(len(moments), bool))
    for site, own in known_holders(record, claims, given, variables, moments):
        held[site] |= own
    for site, own in held.items():
        if site != tables.site and own.any():
            note_rivals(tables, NoteRivals(name, site, moments[own].pack()))
