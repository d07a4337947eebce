"""The one way to read the catalog. Its tables and indexes are known only inside this folder."""

from collections.abc import Mapping
from typing import NamedTuple

from cubelake.catalog import cursors, forgetting
from cubelake.catalog.eras import Mark
from cubelake.catalog.records import MoveCursor
from cubelake.catalog.state import Saved, Streams
from cubelake.catalog.storage_view import StorageView
from cubelake.catalog.stream import Stream
from cubelake.catalog.tables import VARIABLES_A_PAGE, Known
from cubelake.model.field import GridSpec, Identity, Variable
from cubelake.model.moments import Moment
from cubelake.query import Request


class Match(NamedTuple):
    number: int
    known: Known
    streams: Streams  # equal ones are mostly one object


class View(StorageView):
    """What the site holds. `Replica.sync` gives one that misses nothing acknowledged."""

    @property
    def numbers(self) -> Mapping[Identity, int]:
        """Of variables."""
        return self._state.numbers

    @property
    def grids(self) -> Mapping[str, GridSpec]:
        return self._tables.grids

    @property
    def revoked(self) -> Mapping[str, float]:
        return self._tables.revoked

    @property
    def unread(self) -> Mapping[str, tuple[int, int]]:
        """The streams whose fields an older release named. See revising.py."""
        return self._tables.unread

    def needs_defining(self, variable: Identity) -> bool:
        number = self._state.numbers.get(variable)
        return number is None or number in self._tables.outdated

    def mark(self, index: int | None = None) -> Mark:
        return self._state.mark(index)

    def has_passed(self, mark: Mark) -> bool:
        return self._state.has_passed(mark)

    def variable(self, number: int) -> Variable:
        return self._tables.variables[number].variable

    def match(self, request: Request) -> list[Match]:
        """The variables that its keys select, whatever its times."""
        knowns, streams = self._tables.variables, self._state.streams_of
        return [Match(n, knowns[n], streams[n]) for n in self._state.searchable.match(request)]

    def all_about(self, variables: list[int]) -> tuple[int, list[Known], list[Streams]]:
        """Equal for as long as `match` and `alternatives` give what they gave."""
        knowns, streams = self._tables.variables.__getitem__, self._state.streams_of.__getitem__
        edition = self._state.searchable.edition
        return edition, list(map(knowns, variables)), list(map(streams, variables))

    def alternatives(self, request: Request) -> dict[str, list[str]]:
        return self._state.searchable.alternatives(request)

    def locate(self, variable: int, moment: Moment) -> Saved | None:
        return self._state.locate(variable, moment)

    def stream(self, name: str) -> Stream | None:
        return self._tables.streams.get(name)

    def stream_or_blank(self, name: str) -> Stream:
        return forgetting.stream_or_blank(self._tables, name)

    def streams_of(self, variable: int) -> Streams:
        return self._state.streams_of[variable]

    def count_streams(self) -> int:
        return len(self._tables.streams)

    def count_live_steps(self) -> int:
        streams = self._tables.streams
        return sum(len(streams[name].expiries) // 8 for name in self._state.live_streams)

    def cursor(self, subject: str, stream: str, name: str) -> int:
        return cursors.position(self._tables, subject, stream, name)

    def has_cursor(self, subject: str, stream: str, name: str) -> bool:
        return (stream, name) in self._tables.own_cursors.get(subject, {})

    def has_room_for(self, cursor: MoveCursor) -> bool:
        return cursors.has_room(self._tables, cursor)

    def streams_changed_since(self, index: int) -> list[Stream]:
        """In the order of their last changes."""
        return [self._tables.streams[name] for _, name in self._state.by_change.above(index)]

    @property
    def page_changes(self) -> Mapping[int, int]:
        """By page of variables, the last entry that is worth telling other sites."""
        return self._tables.reshaped

    def page(self, number: int) -> dict[int, Known]:
        """Those of its variables that have had a field."""
        first = number * VARIABLES_A_PAGE
        knowns = enumerate(self._tables.variables[first : first + VARIABLES_A_PAGE], first)
        return {n: known for n, known in knowns if known.latest}

    @property
    def forgotten(self) -> bytes:
        """See forgetting.py. It only grows."""
        return self._tables.forgotten
