"""What a new step takes on from what is there: a mirror's expiry, or a corrected field's name."""

from collections.abc import Iterator
from dataclasses import replace

from cubelake.catalog.records import Commit
from cubelake.catalog.simulations.numbering import without_side
from cubelake.catalog.state.spans import SUPERSEDED
from cubelake.catalog.view import View
from cubelake.gateway.simulations.comparing import Elsewhere
from cubelake.gateway.transfer.keeping import Arrival, MirrorExpiries
from cubelake.gateway.writing.committing.owners import Owners
from cubelake.gateway.writing.committing.steps import Step
from cubelake.gateway.writing.fields import UploadedField


def add_mirrors_expiries(
    record: Commit,
    steps: dict[Step, list[UploadedField]],
    owners: Owners,
    view: View,
    mirrors: MirrorExpiries,
) -> None:
    """The commit is turned down if a mirror is ordered before it is logged."""
    kept = mirrors.of_steps(view, _arrivals(steps, owners))
    for append in record.appends if kept else ():
        numbered = enumerate(append.expires, append.after + 1)
        append.expires = [max(own, kept.get((append.stream, at), 0.0)) for at, own in numbered]
    if steps and view.format >= 6:
        record.mirrors_seen = view.index


def _arrivals(steps: dict[Step, list[UploadedField]], owners: Owners) -> Iterator[Arrival]:
    for step, fields in steps.items():
        first, variables = fields[0], frozenset(one.variable for one in fields)
        yield Arrival(step, first.stream, owners.project_of(first), first.moment, variables)


def under_old_names(
    view: View, fields: list[UploadedField], others: Elsewhere
) -> list[UploadedField]:
    """Gives each field the name that a writer chose for its key, here or else at another site."""
    elsewhere: dict[object, list[str]] = {}
    for (key, _), place in sorted(others.places.items()):
        elsewhere.setdefault(key, []).append(without_side(place.stream))

    named: dict[object, str] = {}
    of_step: dict[object, str] = {}
    for one in fields:
        saved = view.locate(*one.key)
        names = [*([saved.stream.source] if saved else []), *elsewhere.get(one.key, ())]
        if names := names or list(_withdrawn_in(view, one)):
            chosen = (own for own in names if own != one.stream and not view.is_terminated(own))
            named[one.key] = next(chosen, one.stream)
            of_step.setdefault((one.stream, one.moment), named[one.key])

    def name_of(one: UploadedField) -> str:
        """A new key goes with the fields that the upload corrects in its step."""
        return named.get(one.key) or of_step.get((one.stream, one.moment), one.stream)

    return [replace(one, stream=name_of(one)) for one in fields]


def _withdrawn_in(view: View, one: UploadedField) -> Iterator[str]:
    for stream in view.streams_of(one.variable).reaching(one.moment, one.moment, SUPERSEDED):
        steps = stream.steps_between(one.moment, one.moment)
        if len(stream.without_withdrawals().readable(one.variable, steps)):
            yield stream.source
