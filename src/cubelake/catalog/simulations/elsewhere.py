"""What a site notes of other sites: which write its simulations too, and which hold rival bytes.

Two sites must not save one key unseen by each other. Each asks the other first, and commits only if
it has not been asked about the same steps since it began to ask. Of two uploads that overlap, at
least one is then turned down, and asks again.
"""

import itertools

from cubelake.catalog.records import NoteInquiry, NoteRivals, NoteWriter, Reach
from cubelake.catalog.state.tables import Tables
from cubelake.model.moments import Moments

WRITERS_KEPT = 4096  # An older one has long been known by its steps.
INQUIRIES_KEPT = 2048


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
        for one, other in itertools.product(inquiry.reaches, reaches)
        if len(later) == INQUIRIES_KEPT
        or (one.name == other.name and one.first <= other.last and other.first <= one.last)
    }


def note_rivals(tables: Tables, record: NoteRivals) -> None:
    known = tables.rivals.pop((record.name, record.site), b"")
    before, found, gone = (
        set(Moments.unpack(m).pairs()) for m in (known, record.found, record.gone)
    )
    if moments := sorted((before - gone) | found):
        tables.rivals[record.name, record.site] = Moments.of(moments).pack()
