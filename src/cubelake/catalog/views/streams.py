"""The catalog's streams, and which of them a reader may see."""

from collections.abc import Iterable

import numpy as np

from cubelake.catalog.eras import Mark
from cubelake.catalog.runs.projects import grid_files_behind, with_secrets
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.storage_view import StorageView
from cubelake.model.field import GRID_STREAM_PREFIX
from cubelake.runs.orders import OrderName
from cubelake.security.tokens import Projects, is_member


class StreamView(StorageView):
    def __init__(self, state: State) -> None:
        super().__init__(state)
        self.as_of: int | None = None  # the last entry that counts, for `match` and `locate`
        self.later_orders: frozenset[OrderName] = frozenset()  # that count all the same
        self.is_kept = False  # whether steps that have expired since `as_of` can still be read
        self._projects: Projects = None
        self._named_files: frozenset[str] = frozenset()  # grid files that show all the same

    def mark(self, index: int | None = None) -> Mark:
        return self._state.mark(self.as_of if index is None else index)

    def has_passed(self, mark: Mark) -> bool:
        return self._state.has_passed(mark)

    def may_see(self, simulation: str) -> bool:
        if self._projects is None or not (known := self._tables.simulations.get(simulation)):
            return True
        if simulation.startswith(GRID_STREAM_PREFIX) and simulation in self.hidden_grid_files:
            return False
        return known.published or is_member(self._projects, known.project)

    def _visible(self, streams: Streams) -> Streams:
        return streams.of_sources(filter(self.may_see, streams.sources)) if self.closed else streams

    @property
    def closed(self) -> frozenset[str]:
        """The projects with simulations or grid files that this reader may not see."""
        if self._projects is None:
            return frozenset()
        owners = with_secrets(self._state)
        return frozenset(one for one in owners if not is_member(self._projects, one))

    @property
    def hidden_grid_files(self) -> frozenset[str]:
        """Those that place no simulation which this reader may see, in a lake with projects."""
        if not (closed := self.closed):
            return frozenset()
        return grid_files_behind(self._state, closed) - self._named_files

    def stream(self, name: str) -> Stream | None:
        return self._tables.streams.get(name)

    def streams_of(self, variable: int) -> Streams:
        return self._state.streams_of[variable]

    def streams_holding(self, variables: Iterable[int]) -> list[Stream]:
        return self._state.streams_holding(variables)

    def count_streams(self) -> int:
        """How many simulations the reader may see."""
        hidden = sum(len(self._state.unpublished.get(project, ())) for project in self.closed)
        return (
            len(self._tables.simulations or self._tables.streams)
            - hidden
            - len(self.hidden_grid_files)
        )

    def count_live_steps(self) -> int:
        streams = map(self._tables.streams.__getitem__, self._state.live_streams)
        shown = (s for s in streams if self.may_see(s.source)) if self.closed else streams
        expiries = np.frombuffer(b"".join(stream.expiries for stream in shown), "<f8")
        return int(np.count_nonzero(expiries != EXPIRED))
