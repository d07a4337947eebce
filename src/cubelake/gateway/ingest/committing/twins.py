"""Refuses an upload that would save a period twice. See catalog/runs/twins.py."""

from cubelake.catalog.runs.twins import shared_by_twins
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.ingest.fields import UploadedField, key_of
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.model.field import Identity, key_text
from cubelake.model.moments import Moment


def refuse_twins(view: View, fields: list[UploadedField], others: Elsewhere | None = None) -> None:
    """A field that two sites saved twice behind a cut can still be repeated, and copied."""
    variables = {number: view.variable(number) for number in {one.variable for one in fields}}
    stated = {
        n: shared_by_twins(own) for n, own in variables.items() if own.cell_methods is not None
    }
    twins = {number: view.twins_of(variables[number]) for number in stated}
    sent: dict[tuple[Identity, Moment], UploadedField] = {}
    for one in fields if stated else ():
        if one.variable not in stated or view.locate(*one.key):
            continue
        first = sent.setdefault((stated[one.variable], one.moment), one)
        if first.variable != one.variable:
            raise Conflict(
                f"nothing was saved, since {key_of(view, one)} is the same field as"
                f" {key_of(view, first)}: send only one of them"
            )
        saved = [view.variable(n) for n in twins[one.variable] if view.locate(n, one.moment)]
        if others and one.key in others.twins and one.key not in others.digests:
            saved.append(others.twins[one.key])
        if saved:
            raise Conflict(
                f"nothing was saved, since {key_of(view, one)} is the same field as the saved"
                f" {key_text(saved[0].key_at(*one.moment))}. To replace that, withdraw it first"
            )
