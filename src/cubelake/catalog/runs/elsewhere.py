"""What a site notes of other sites: which write its simulations too, and which hold rival bytes.

Two sites must not save one key unseen by each other. Each asks the other first, and commits only if
it has not been asked about the same steps since it began to ask. Of two uploads that overlap, at
least one is then turned down, and asks again. One that keeps being turned down asks for a turn,
during which the other site's uploads of those steps wait.
"""

import itertools

from cubelake.catalog.records import NoteInquiry, NoteRivals, NoteWriter, Reach
from cubelake.catalog.state.tables import Tables
from cubelake.model.moments import Moments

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
