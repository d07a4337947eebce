"""A bug against each promise, for the tests to plant, and the rules that must catch it."""

# mypy: disable-error-code="assignment, attr-defined, method-assign, return-value"

import contextvars
from collections.abc import Callable
from typing import Any

from checks.promises.judge import Promise
from cubelake import query
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.runs import apply_orders, overtaking
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.operations.access import Access
from cubelake.gateway.reading.site_reads import SiteReads
from cubelake.gateway.subscriptions import merging
from cubelake.gateway.subscriptions.follower import Follower
from cubelake.query.completeness import verdict
from cubelake.runs import attempts


def expire_kept_steps_early() -> None:
    """The receipt states two hours, and the janitor waits for a few seconds."""
    expire = Stream.expire
    Stream.expire = lambda stream, now: expire(stream, now + 7200)


def read_a_stale_catalog() -> None:
    """A request trusts what its gateway last heard, and does not ask the catalog."""
    reading = contextvars.ContextVar("reading", default=False)
    open_share, current = SiteReads._open, Replica.current

    async def open_hastily(*arguments: Any) -> Any:
        reading.set(True)
        return await open_share(*arguments)

    async def current_unless_reading(catalog: Replica) -> View:
        return catalog.view if reading.get() else await current(catalog)

    async def check_token_hastily(access: Access) -> None:
        pass

    SiteReads._open, Replica.current = open_hastily, current_unless_reading
    Access.catch_up, Replica.catch_up_meanwhile = check_token_hastily, lambda catalog: None


def repeat_an_event() -> None:
    """A subscriber that resumes hears its last step again. The Python client hides this."""
    poll = Follower.poll

    async def from_one_earlier(follower: Follower, after: Any, *rest: Any) -> Any:
        return await poll(follower, max(0, after - 1) if isinstance(after, int) else after, *rest)

    Follower.poll = from_one_earlier


def keep_quiet_about_lost_sites() -> None:
    """The keys of a site that does not answer are not listed."""
    judge = query.judge

    def judge_leniently(*arguments: Any, **options: Any) -> Any:
        found = judge(*arguments, **options)
        found.missing[:] = [gap for gap in found.missing if gap.reason != "unreachable"]
        return found

    query.judge = judge_leniently


def prefer_the_first_grid() -> None:
    """Of two grids that fit a request, one is chosen."""
    verdict.settle_soft_keys = lambda holdings, *_: holdings[:1]


def swallow_backfills() -> None:
    """Subscribers hear only of steps at the head."""
    move = merging.move
    merging.move = lambda position, change: move(
        position, change._replace(events=[e for e in change.events if e.kind != "backfill"])
    )


def follow_site_by_site() -> None:
    """A run that moved is told one site's steps at a time."""
    merging._next_of = lambda unread: min(unread, key=lambda log: log.site)
    merging._in_time_order = lambda first, unread, position, told: first


def keep_the_old_run() -> None:
    """A restart hides only the step at which it begins."""
    overtaken = overtaking.overtaken

    def at_its_start(state: Any, before: Any, new: Any, scopes: Any) -> Any:
        shortened, restarts = new.copy(), attempts.is_restart(new)
        shortened["last"].real[restarts] = shortened["first"].real[restarts]
        return overtaken(state, before, shortened, scopes)

    overtaking.overtaken = at_its_start


def keep_withdrawn_steps() -> None:
    """A withdrawal is confirmed, and changes nothing."""
    apply_orders.obey = lambda state, before, news, epoch, *, is_told: []


def ignore_as_of() -> None:
    """A snapshot is read as the lake is now."""
    narrowed = View.narrowed
    View.narrowed = lambda view, projects=None, as_of=None: narrowed(view, projects)


def suggest_a_projects_keys() -> None:
    """The hints for a request that matches nothing are drawn from every project."""
    alternatives = View.alternatives
    View.alternatives = lambda view, request: alternatives(view.whole, request)


RULES: dict[Callable[[], None], tuple[Promise, str]] = {
    expire_kept_steps_early: (Promise.SAVED, "a step expires early"),
    read_a_stale_catalog: (Promise.SNAPSHOT, "a step acknowledged earlier is called absent"),
    repeat_an_event: (Promise.EXACTLY_ONCE, "a step is announced again"),
    keep_quiet_about_lost_sites: (Promise.NEVER_SILENT, "a key is neither delivered nor listed"),
    prefer_the_first_grid: (
        Promise.NEVER_SILENT,
        "one of two fields that fit is chosen without a word",
    ),
    swallow_backfills: (Promise.EXACTLY_ONCE, "a simulation's events are not counted from 1"),
    follow_site_by_site: (Promise.EXACTLY_ONCE, "a simulation's steps are announced out of order"),
    keep_the_old_run: (Promise.SNAPSHOT, "a superseded step is delivered"),
    keep_withdrawn_steps: (Promise.SNAPSHOT, "a withdrawn step is delivered"),
    ignore_as_of: (Promise.SNAPSHOT, "`as_of` gives another answer"),
    suggest_a_projects_keys: (Promise.ACCESS, "an outsider learns of a project"),
}
BUGS = {bug.__name__: bug for bug in RULES}
