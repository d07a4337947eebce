"""Tells the catalog which saved fields an upload repeats. No I/O."""

from collections.abc import Container

from cubelake.catalog.records import Commit
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.steps import Step
from cubelake.gateway.ingest.fields import Sorting, UploadedField
from cubelake.gateway.runs.calls import Key, Place
from cubelake.gateway.runs.selecting import selections_of


def add_replayed(record: Commit, sorting: Sorting) -> None:
    record.replayed = selections_of(
        Place(saved.stream.name, saved.sequence, one.variable) for one, saved in sorting.replayed
    )


def remember_replay(view: View, record: Commit, sorting: Sorting, upload: int) -> None:
    """A later try at the upload must not save fields that have been hidden since."""
    known = (view.saved_by(upload, *one.key) for one, _ in sorting.replayed)
    if upload and not all(known):
        record.upload = upload


def add_repeated(
    record: Commit, steps: dict[Step, list[UploadedField]], mirrored: Container[Key], upload: int
) -> None:
    """An upload that changes anything counts as having saved its unchanged fields too.

    A mere replay does not, since it may be a late try at an earlier upload.
    """
    if steps or any(one.facts.claims for one in record.facts):
        each = ((step, one) for step, own in steps.items() for one in own if one.key in mirrored)
        copies = selections_of(Place(*step, one.variable) for step, one in each) if mirrored else ()
        record.repeated, record.upload = record.replayed + copies, upload
