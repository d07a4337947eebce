"""What a site notes of other sites: which write its simulations too, and which hold rival bytes."""

from cubelake.catalog.records import NoteRivals, NoteWriter
from cubelake.catalog.state.tables import Tables
from cubelake.model.moments import Moments

WRITERS_KEPT = 4096  # An older one has long been known by its steps.


def note_writer(tables: Tables, record: NoteWriter) -> None:
    tables.writers[record.name, record.site] = None
    if len(tables.writers) > WRITERS_KEPT:
        del tables.writers[next(iter(tables.writers))]


def note_rivals(tables: Tables, record: NoteRivals) -> None:
    known = tables.rivals.pop((record.name, record.site), b"")
    before, found, gone = (
        set(Moments.unpack(m).pairs()) for m in (known, record.found, record.gone)
    )
    if moments := sorted((before - gone) | found):
        tables.rivals[record.name, record.site] = Moments.of(moments).pack()
