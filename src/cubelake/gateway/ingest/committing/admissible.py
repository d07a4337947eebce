"""Checks that refuse an upload which does not go with what the site has."""

import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

from cubelake.catalog.runs.twins import shared_by_twins
from cubelake.catalog.state import rescued
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.ingest.fields import Terms, UploadedField, key_of
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.model.calendars import CALENDAR_KEY, GREGORIAN, Calendar, calendar_at
from cubelake.model.field import RESTATED_KEY, Identity, Variable, key_text
from cubelake.model.moments import Moment
from cubelake.model.quantities import are_one_quantity, quantity_of
from cubelake.model.run_names import simulation_name


def by_calendar(fields: list[UploadedField]) -> dict[Calendar, list[UploadedField]]:
    if calendar_at(max((one.moment[0] for one in fields), default=0)) == GREGORIAN:
        return {GREGORIAN: fields}
    groups = defaultdict(list)
    for one in fields:
        groups[calendar_at(one.moment[0])].append(one)
    return groups


def refuse_a_second_calendar(view: View, groups: dict[Calendar, list[UploadedField]]) -> None:
    """A simulation has one calendar, so that its steps have one order."""
    if groups.keys() == {GREGORIAN} and not view.values_of(CALENDAR_KEY):
        return
    calendars: defaultdict[str, set[Calendar]] = defaultdict(set)
    for calendar, fields in groups.items():
        variables = map(view.variable, {one.variable for one in fields})
        for name in {*map(simulation_name, variables), *(one.stream for one in fields)}:
            calendars[name].add(calendar)
    for name, own in sorted(calendars.items()):
        for streams in view.streams_in(name), view.streams_by_default_name(name):
            live = next((one for one in streams.earliest_first() if one.expiries), None)
            own |= {calendar_at(live.begins[0])} if live else set()
        if len(own) > 1:
            raise Conflict(
                f"{name!r} would have steps in {' and in '.join(map(str, sorted(own)))}, and a"
                " simulation has one calendar. Nothing was saved: set `calendar` as for its other"
                " steps, or give these another name and other keys"
            )


def with_found_files(view: View, fields: list[UploadedField], terms: Terms) -> Terms:
    """The files that a rescue saved come back only with a project and an expiry, which they lack.

    A running job that sends such a step again is its first writer, and keeps its own terms.
    """
    if terms.running or not view.found_by_rescues:
        return terms
    known = [one for one in fields if one.digest]
    flags = rescued.are_among(view.found_by_rescues, (one.digest or b"" for one in known))
    new = next((one for one in itertools.compress(known, flags) if not view.locate(*one.key)), None)
    if new and terms.expires is None:
        raise BadRequest(
            f"{key_of(view, new)} was found by this site's rescue, which has lost its expiry and"
            " perhaps its project. Nothing was saved: give the run's `expires` and `project`"
        )
    return dataclasses.replace(terms, has_rescued=True) if new else terms


def refuse_twins(view: View, fields: list[UploadedField], others: Elsewhere | None = None) -> None:
    """Refuses an upload that would save a period twice. See catalog/runs/twins.py.

    A field that two sites saved twice behind a cut can still be repeated, and copied.
    """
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


def described_otherwise(view: View, variables: list[Variable]) -> Iterator[Variable]:
    for own in variables:
        number = view.numbers.get(own.identity)
        if number is not None and not are_one_quantity(view.variable(number), own):
            yield own


def left_over_otherwise(view: View, variables: Iterable[Variable]) -> Iterator[Variable]:
    """Those that a dry run or a refused upload has described in other words."""
    for own in variables:
        number = view.numbers.get(own.identity)
        if number is not None and not view.streams_of(number) and view.variable(number) != own:
            yield own


def refuse_other_units(view: View, variables: list[Variable]) -> None:
    """The catalog describes a variable once, so all its fields need the same units and method.

    Call it once they are defined.
    """
    if own := next(described_otherwise(view, variables), None):
        known = view.variable(view.numbers[own.identity])
        raise Conflict(
            f"some fields of {key_text(own.key)} are {quantity_of(known)}, and these are"
            f" {quantity_of(own)}: convert them, or give them another name by `--set param=NAME`."
            " If the saved ones are wrong, withdraw them, and send these with a new value of the"
            f" key `{RESTATED_KEY}`, as in `--set {RESTATED_KEY}=1`"
        )


def refuse_uncompared(
    view: View, terms: Terms, others: Elsewhere, site: str, fields: Iterable[UploadedField]
) -> None:
    """A site in maintenance has these keys, and neither a digest nor a checksum tells its bytes.

    A copy of its version tells them. Any other version lets a replay pass, which changes nothing.
    """
    closed = view.sites_in_maintenance
    for one in fields if site in closed else ():
        holders = others.digests.get(one.key, {}).keys() - closed
        compared = {others.versions.get((one.key, holder)) for holder in holders}
        if saved := view.locate(*one.key):
            compared.add(saved.stream.version(one.variable, saved.sequence))
        if not compared or (terms.may_replace and others.versions[one.key, site] not in compared):
            way_on = ", or call `restart`, which hides every variable in its range"
            raise Unavailable(
                f"nothing was saved, since {site} is in maintenance, and its bytes for"
                f" {key_of(view, one)} cannot be compared. Send the whole step, or try again when"
                f" the site has returned{way_on if terms.attempt else ''}"
            )
