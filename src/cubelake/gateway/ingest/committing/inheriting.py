"""What a new step takes on from what is there: a mirror's expiry, or a replaced field's name."""

import functools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from cubelake.catalog.records import Commit
from cubelake.catalog.runs.numbering import continued_by
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.committing.steps import Step
from cubelake.gateway.ingest.fields import UploadedField, key_of
from cubelake.gateway.runs.answering import runs_under, withdrawn_in
from cubelake.gateway.runs.calls import Key
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.gateway.runs.mirror_expiry import Arrival, MirrorExpiries
from cubelake.model.run_names import simulation_name
from cubelake.runs.attempts import member_of

Names = dict[str, str]  # each with a site that has a key under it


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
    if steps:
        record.mirrors_seen = view.index


def _arrivals(steps: dict[Step, list[UploadedField]], owners: Owners) -> Iterator[Arrival]:
    for step, fields in steps.items():
        first, variables = fields[0], frozenset(one.variable for one in fields)
        yield Arrival(step, first.stream, owners.project_of(first), first.moment, variables)


def under_old_names(
    view: View, fields: list[UploadedField], others: Elsewhere
) -> list[UploadedField]:
    """Gives each field the name that a writer chose for its key, here or else at another site."""
    readable, withdrawn = defaultdict[Key, Names](dict), defaultdict[Key, Names](dict)
    for (key, site), place in sorted(others.places.items()):
        readable[key].setdefault(continued_by(place.stream), site)
    for (key, site), name in sorted(others.withdrawn_in.items()):
        withdrawn[key].setdefault(name, site)
    runs_here = functools.cache(lambda name: runs_under(view, name))
    member = functools.cache(lambda number: member_of(view.variable(number)))

    named: dict[object, str] = {}
    of_step: dict[object, str] = {}
    for one in fields:
        saved = view.locate(*one.key)
        here, elsewhere = saved.stream.source if saved else None, readable[one.key]
        if not (here or elsewhere):
            here, elsewhere = withdrawn_in(view, *one.key), withdrawn[one.key]
        if names := [*filter(None, [here]), *elsewhere]:
            name = next((own for own in names if own != one.stream), one.stream)
            named[one.key] = (
                name if name == one.stream else view.continuations(continued_by(name))[-1]
            )
            of_step.setdefault((one.stream, member(one.variable), one.moment), named[one.key])
            if name not in (here, one.stream):
                _refuse_to_join(view, one, name, runs_here(name), elsewhere[name], others)

    def name_of(one: UploadedField) -> str:
        """A new key goes with the fields that the upload corrects in its member's step."""
        step = one.stream, member(one.variable), one.moment
        return named.get(one.key) or of_step.get(step, one.stream)

    return [replace(one, stream=name_of(one)) for one in fields]


def _refuse_to_join(
    view: View, one: UploadedField, name: str, runs: set[str], site: str, others: Elsewhere
) -> None:
    """A change by that name would take the correction for part of the `runs` that have it here.

    Under any other name, an extension of its own run would miss it. So the writer must choose.
    """
    theirs = others.runs_by_name.get(site, {}).get(name, ())
    if runs and runs.isdisjoint([simulation_name(view.variable(one.variable)), *theirs]):
        raise Conflict(
            f"nothing was saved, since {site} has {key_of(view, one)} under the name {name!r},"
            f" which is another run's here. Send the upload to {site}, or give it a `stream`"
        )
