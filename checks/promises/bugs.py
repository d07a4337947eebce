"""Bugs against the promises about simulations. The simulator and the real check plant the same."""

# mypy: disable-error-code="assignment, method-assign, return-value"

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from cubelake.catalog.records import FieldSelection
from cubelake.catalog.simulations import hiding
from cubelake.catalog.view import View
from cubelake.gateway.following import merging


def swallow_backfills() -> None:
    """Subscribers hear only of steps at the head."""
    event = merging._event
    merging._event = lambda log, entry, kind, sequence: (
        None if kind == "backfill" else event(log, entry, kind, sequence)
    )


def follow_site_by_site() -> None:
    """A run that moved is told one site's steps at a time."""
    merging._next_of = lambda unread, told: min(unread, key=lambda log: log.site)


def keep_the_old_run() -> None:
    """A restart hides only the step at which it begins."""
    hide = hiding._hide

    def hide_one(state: Any, selections: list[FieldSelection], kind: Any, reason: str) -> Any:
        if kind == "superseded":
            selections = [replace(one, steps=((one.steps[0][0],) * 2,)) for one in selections]
        return hide(state, selections, kind, reason)

    hiding._hide = hide_one


def keep_withdrawn_steps() -> None:
    """A withdrawal is confirmed, and changes nothing."""
    hide = hiding._hide
    hiding._hide = lambda state, selections, kind, reason: hide(
        state, [] if kind == "withdrawn" else selections, kind, reason
    )


def ignore_as_of() -> None:
    """A snapshot is read as the lake is now."""
    narrowed = View.narrowed
    View.narrowed = lambda view, projects=None, as_of=None: narrowed(view, projects)


def suggest_a_projects_keys() -> None:
    """The hints for a request that matches nothing are drawn from every project."""
    alternatives = View.alternatives
    View.alternatives = lambda view, request: alternatives(view.whole, request)


RULES: dict[Callable[[], None], str] = {  # by which the judge must find each
    swallow_backfills: "a simulation's events are not counted from 1",
    follow_site_by_site: "a simulation's steps are announced out of order",
    keep_the_old_run: "a superseded step is delivered",
    keep_withdrawn_steps: "a withdrawn step is delivered",
    ignore_as_of: "`as_of` gives another answer",
    suggest_a_projects_keys: "an outsider learns of a project",
}
BUGS = {bug.__name__: bug for bug in RULES}
