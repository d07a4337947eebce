"""The one way to read the catalog. Its tables and indexes are known only inside this folder."""

import math
from collections.abc import Container, Iterable, Mapping
from itertools import product

import numpy as np

from cubelake.catalog.eras import Era
from cubelake.catalog.records import Correction, MirrorBasis, MoveCursor, NoteRivals, Reach
from cubelake.catalog.rules import filling, mirroring
from cubelake.catalog.runs import cursors, elsewhere
from cubelake.catalog.runs.bookmarks import CursorPart
from cubelake.catalog.runs.publications import SingleRun, runs_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import (
    VARIABLES_A_PAGE,
    Account,
    Backlog,
    Hold,
    Known,
    Maintenance,
    MirrorRow,
)
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.storage_view import from_state, from_tables
from cubelake.catalog.views.fields import is_asked
from cubelake.catalog.views.projects import ProjectView
from cubelake.membership.editions import Edition
from cubelake.model.calendars import BY_NAME, CALENDAR_KEY, GREGORIAN
from cubelake.model.field import GRID_FILE_KEY, GRID_STREAM_PREFIX
from cubelake.model.moments import Moments
from cubelake.query import Request
from cubelake.security import tokens
from cubelake.security.tokens import Projects


class View(ProjectView):
    """What the site holds. `Replica.sync` gives one that misses nothing acknowledged."""

    revoked: Mapping[str, float] = from_tables("revoked")
    # It changes whenever `revoked` does.
    revoked_at: int = from_state("revoked_at")
    # The streams whose fields an older release named. See revising.py.
    unread: Mapping[str, tuple[int, int]] = from_tables("unread")
    found_by_rescues: bytes = from_tables("found")
    # By name, the ticket that reads each, and its entry.
    kept_snapshots: Mapping[str, tuple[str, int]] = from_tables("kept_snapshots")
    snapshot_ends: Mapping[str, float] = from_tables("snapshot_ends")
    editions: Mapping[str, Edition] = from_tables("editions")
    # The latest default names that other sites have begun to write, each with its site.
    writers: Mapping[tuple[str, str], None] = from_tables("writers")
    # By default name and site, the packed moments at which that site has other bytes.
    rivals: Mapping[tuple[str, str], bytes] = from_tables("rivals")
    # Those that some site has yet to confirm.
    corrections: Mapping[int, Correction] = from_tables("corrections")
    mirrors: Mapping[str, MirrorRow] = from_tables("mirrors")
    maintenance: Maintenance = from_tables("maintenance")
    eras: list[Era] = from_tables("eras")
    accounts: Mapping[str, Account] = from_tables("accounts")
    account_digests: bytes = from_tables("digests")
    backlogs: Mapping[tuple[str, int], Backlog] = from_tables("backlogs")
    holds: Mapping[int, Hold] = from_tables("holds")
    # By page of variables, the last entry that is worth telling other sites.
    page_changes: Mapping[int, int] = from_tables("reshaped")
    # The traces of forgotten streams, which only grow. See forgetting.py.
    forgotten: bytes = from_tables("forgotten")

    def __init__(self, state: State) -> None:
        super().__init__(state)
        self.whole = self  # the view that it was narrowed from

    def narrowed(self, member_of: Projects = None, as_of: int | None = None) -> "View":
        """The view of a reader in only these projects, or as of an earlier entry."""
        view = View.__new__(View)  # A tenth of the cost of `copy.copy`, for every request.
        vars(view).update(vars(self), _projects=member_of, as_of=as_of)
        return view

    def for_listing(self, request: Request) -> "View":
        """Whoever names a grid may list its file's versions, since a writer must number its own."""
        if GRID_FILE_KEY not in request.keys or "gridspec" not in request.keys:
            return self
        view, named = self.narrowed(self._projects, self.as_of), request.keys["gridspec"].listed
        view._named_files = frozenset(GRID_STREAM_PREFIX + grid for grid in named)
        return view

    @property
    def issued_tokens(self) -> list[tokens.Identity]:
        return list(self._tables.tokens.values())

    def admin_scopes(self, subject: str | None) -> set[str | None]:
        """The sites for which the subject has had an admin's token. None stands for all."""
        listed = self.issued_tokens  # An expired one stays among them until the next is issued.
        admins = [one.as_issuer() for one in listed if one.role == "admin"]
        admins += [issuer for one in listed for issuer in one.issuers]
        known = self._tables.admins | {(one.subject, one.site or "") for one in admins}
        return {site or None for name, site in known if name == subject}

    def closed_runs(self, request: Request) -> list[tuple[str, SingleRun]]:
        """The runs that the request reaches under names which this reader may not see."""
        if not (closed := self.closed):
            return []
        stored = {GREGORIAN, *(BY_NAME.get(one, GREGORIAN) for one in self.values_of(CALENDAR_KEY))}
        bounds = [own.base_bounds() for own in request.in_each(sorted(stored))]
        groups, found = self.whole.groups_of(self.numbers_matching(request)), []
        for project, (first, last) in product(
            sorted(closed & self._state.unpublished.keys()), bounds
        ):
            names = self._state.unpublished[project]
            streams = [
                stream
                for group in groups
                if not names.isdisjoint(group.sources)
                for stream in group.reaching((first, -math.inf), (last, math.inf))
                if stream.source in names and stream.expiries and is_asked(request, stream)
            ]
            found += [(project, run) for run in runs_in(self._state, streams, first, last)]
        return found

    @property
    def gateways(self) -> set[str]:
        return set(self._tables.gateways)

    # Filling up

    def live_bytes(self) -> int:
        return sum(self._tables.streams[name].live_bytes for name in self._state.live_streams)

    def intake(self, now: float) -> float:
        return sum(filling.rates(self._tables, now).values())

    def full_at(self, now: float, room: float) -> float | None:
        return filling.full_at(self._state, now, room)

    # Other sites

    def inquirers(self, since: int, reaches: list[Reach]) -> set[str]:
        return elsewhere.inquirers(self._tables, since, reaches)

    def waiting_sites(self, now: float, reaches: list[Reach]) -> dict[str, float]:
        return elsewhere.waiting_sites(self._tables, now, reaches)

    def is_written_at(self, default_name: str, site: str) -> bool:
        return (default_name, site) in self._tables.writers

    def rivals_of(self, names: Container[str]) -> list[NoteRivals]:
        noted = self._tables.rivals.items()
        return [NoteRivals(name, site, packed) for (name, site), packed in noted if name in names]

    def has_noted(self, rivals: NoteRivals) -> bool:
        noted = Moments.unpack(self._tables.rivals.get((rivals.name, rivals.site), b""))
        return bool(np.isin(Moments.unpack(rivals.found).sortable(), noted.sortable()).all())

    # Mirrors

    def still_holds(self, basis: MirrorBasis) -> bool:
        return mirroring.still_holds(self._state, basis)

    # Maintenance

    @property
    def sites_in_maintenance(self) -> dict[str, int]:
        """The other sites whose accounts are in force here, each with its period."""
        return {site: one.period for site, one in self._tables.accounts.items() if one.in_force}

    def backlog(self, site: str, period: int) -> Backlog:
        return self._tables.backlogs.get((site, period), Backlog())

    def may_lack_changes(self, site: str, period: int) -> bool:
        """A period that began before format 6 has no backlog at first."""
        return (site, period) in self.backlogs and not self.backlog(site, period).is_whole

    def awaited_for(self, streams: Iterable[Stream] | None = None) -> list[str]:
        """The sites that may know of changes to these streams, or to any, which this one lacks."""
        born = 0 if streams is None else min((one.born for one in streams), default=math.inf)
        holds = (one for one in self.holds.values() if born <= one.entry)
        return sorted({site for one in holds for site in one.awaited})

    def held_bytes(self, now: float) -> int:
        names = self._state.live_streams if self.holds else ()
        return sum(self._tables.streams[name].bytes_held_past(now) for name in names)

    # Cursors

    def cursor(self, subject: str, stream: str, *names: str) -> CursorPart:
        return cursors.joined([cursors.position(self._tables, subject, stream, n) for n in names])

    def cursors(self) -> list[tuple[str, str, str, CursorPart]]:
        return list(cursors.parts(self._tables))

    def streams_with_cursor(self, subject: str, *names: str) -> list[str]:
        return [s for s, own in self._tables.own_cursors.get(subject, {}) if own in names]

    def has_room_for(self, cursor: MoveCursor) -> bool:
        return cursors.has_room(self._tables, cursor)

    # For summaries

    def streams_changed_since(self, index: int) -> list[Stream]:
        """The streams that a later entry has changed, in the order of their last changes."""
        return [self._tables.streams[name] for _, name in self._state.by_change.above(index)]

    def page(self, number: int) -> dict[int, Known]:
        """The page's variables that have had a field, and that the reader may see."""
        first = number * VARIABLES_A_PAGE
        knowns = enumerate(self._tables.variables[first : first + VARIABLES_A_PAGE], first)
        page = {n: known for n, known in knowns if known.latest}
        if not self.closed:
            return page
        shown = self._state.held_only_by(page, self.may_see)
        return {number: page[number] for number in shown}
