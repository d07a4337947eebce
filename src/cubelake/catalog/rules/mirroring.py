"""The site's standing orders to mirror, and the rule that ties a mirror's commits to them."""

from collections.abc import Mapping
from operator import attrgetter

from msgspec.structs import replace

from cubelake.catalog.records import EndMirror, KeepMirrored, MirrorBasis, NoteMirrored, OrderMirror
from cubelake.catalog.runs.numbering import streams_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import MirrorRow
from cubelake.catalog.state.tables import Tables

MOST_MIRRORS = 200


def order(state: State, record: OrderMirror) -> bool:
    """An order that is given again keeps its beginning, and so brings back nothing."""
    mirrors = state.tables.mirrors
    if known := given_before(mirrors, record):
        name = known.order.id
        again = replace(record, id=name)
        mirrors[name] = replace(known, order=again, changed=state.index, kept=-1, saved=())
    elif len(mirrors) < MOST_MIRRORS:
        mirrors[record.id] = MirrorRow(record, state.index, state.index, record.at)
    return bool(known) or record.id in mirrors


def given_before(mirrors: Mapping[str, MirrorRow], record: OrderMirror) -> MirrorRow | None:
    """Returns the order with the same selector, subject and projects."""
    terms = attrgetter("selector", "owner.subject", "owner.sees")
    return next((row for row in mirrors.values() if terms(row.order) == terms(record)), None)


def end(tables: Tables, record: EndMirror) -> None:
    if (known := tables.mirrors.get(record.id)) and record.changed in (None, known.changed):
        del tables.mirrors[record.id]


def note_progress(tables: Tables, record: NoteMirrored) -> None:
    for name, changed, caught_up in record.mirrors:
        if (known := tables.mirrors.get(name)) and known.changed == changed:
            tables.mirrors[name] = replace(known, caught_up=caught_up)


def any_ordered_since(tables: Tables, entry: int) -> bool:
    return any(row.changed > entry for row in tables.mirrors.values())


def note_kept(tables: Tables, record: KeepMirrored) -> bool:
    """False if the order has changed, or another gateway has come as far."""
    known = tables.mirrors.get(record.id)
    if not known or known.changed != record.changed or known.kept >= record.entry:
        return False
    saved = tuple(entry for entry in known.saved if entry > record.entry)
    tables.mirrors[record.id] = replace(known, kept=record.entry, saved=saved)
    return True


def still_holds(state: State, basis: MirrorBasis) -> bool:
    """Whether the order is as it was, and none of the simulation has been released since."""
    known = state.tables.mirrors.get(basis.id)
    later = (
        hiding
        for stream in streams_of(state, basis.simulation)
        for hiding in stream.hidings[stream.count_hidings_by(basis.entry) :]
    )
    is_unchanged = known is not None and known.changed <= basis.entry
    return is_unchanged and not any(hiding.kind == "released" for hiding in later)
