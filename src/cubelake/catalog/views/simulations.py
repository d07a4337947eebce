"""The catalog's simulations: their records, streams and logs of changes."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from cachetools import LRUCache
from msgspec.structs import replace

from cubelake.catalog.migrations import older_news
from cubelake.catalog.migrations.findings import Contest
from cubelake.catalog.rules import forgetting
from cubelake.catalog.runs import (
    apply_orders,
    changes,
    field_attempts,
    fresh_starts,
    numbering,
    overtaking,
    recording,
)
from cubelake.catalog.runs.changes import Change
from cubelake.catalog.runs.field_attempts import Ranked
from cubelake.catalog.runs.overtaking import Comparison
from cubelake.catalog.runs.stamps import Stamps
from cubelake.catalog.runs.whole_log import WholeLog
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.spans import NO_STREAMS, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.views.fields import FieldView, asked_of
from cubelake.model.arrays import Ints
from cubelake.model.field import Variable
from cubelake.model.moments import Moment
from cubelake.model.run_names import simulation_name
from cubelake.query import Request
from cubelake.runs.attempts import claims_in
from cubelake.runs.orders import Kind, Order
from cubelake.runs.record import FieldSelection, RunName, RunRecord, Versions, given_between
from cubelake.runs.scopes import VariableSet

CHANGES_KEPT = 1_000_000  # of the logs that subscribers merge, at about 100 bytes each


class SimulationView(FieldView):
    def __init__(self, state: State) -> None:
        super().__init__(state)
        self._whole_logs = LRUCache[tuple, WholeLog](
            CHANGES_KEPT, lambda log: min(log.last + 1000, CHANGES_KEPT)
        )

    def hidden_by(
        self, facts: RunRecord, spared: Sequence[FieldSelection] = ()
    ) -> list[FieldSelection]:
        return recording.hidden_by(self._state, facts, spared)

    def contested_by(self, news: RunRecord) -> list[Contest]:
        return older_news.contested_by(self._state, news)

    def comparisons_for_news(self, news: RunRecord) -> list[Comparison]:
        return recording.comparisons_for(self._state, news)

    def comparisons_for(self, restart: RunRecord) -> list[Comparison]:
        before, new = self.record(restart.run), claims_in(restart.claims)
        return overtaking.to_compare(self._state, before, new, restart.scopes)

    def saved_ahead_of(self, restart: RunRecord) -> list[FieldSelection]:
        before, new = self.record(restart.run), claims_in(restart.claims)
        return overtaking.saved_ahead(self._state, before, new, restart.scopes)

    def ranked(self, default_name: str, stream: Stream, steps: Ints) -> Iterator[Ranked]:
        """The run's fields in these steps, with their attempts."""
        record = recording.record_here(self._state, default_name)
        return field_attempts.ranked(self._state, record, stream, steps)

    def out_of_reach(self, facts: RunRecord) -> list[FieldSelection]:
        before, new = self.record(facts.run), claims_in(facts.claims)
        return overtaking.out_of_reach(self._state, before, new, facts.scopes)

    def lasting_through(self, restart: RunRecord) -> list[VariableSet]:
        return fresh_starts.lasting_through(self._state, restart)

    def variables_of_run(self, stream: Stream, default_name: str) -> list[int]:
        return field_attempts.variables_of_run(self._state, stream, default_name)

    def record(self, run: RunName) -> RunRecord:
        """The site's copy of a simulation's record, as it is now. It is empty if there is none."""
        return recording.record_of(self._tables, run)

    def orders(self, default_name: str) -> Iterator[Order]:
        """Those about a run, whichever project it was taken to be of."""
        return apply_orders.orders_in(self._tables.runs.get(default_name, {}).values())

    def orders_given(
        self, run: RunName, first: Moment, last: Moment
    ) -> Iterator[tuple[int, Order]]:
        return apply_orders.given_here(self._state, self.record(run), first, last)

    def orders_applied(self, run: RunName, entry: int) -> Versions:
        return apply_orders.applied(self._tables, run, entry)

    def ordered_since(self, run: RunName, entry: int, kind: Kind) -> list[FieldSelection]:
        """The fields that users' orders have named after that entry, even to no effect."""
        record, applied = self.record(run), self.orders_applied(run, entry)
        later = itertools.chain(*given_between(record.orders, applied, record.seen).values())
        meant = (one for one in later if one.kind == kind and one.rank and not one.answers)
        return apply_orders.held_of(
            self._state, run.name, (own for one in meant for own in one.fields)
        )

    def streams_of_run(self, name: str) -> Streams:
        return apply_orders.streams_of_run(self._state, name)

    def record_changed(self, run: RunName) -> int:
        """The entry that last changed the record, or 0."""
        return self._tables.runs_changed.get(run, 0)

    def has_records(self, seen: list[tuple[RunName, int]]) -> bool:
        return all(self.record_changed(run) == entry for run, entry in seen)

    def facts_applied(self, run: RunName, entry: int | None = None) -> Versions:
        """The last urgent facts of the record that the site had applied, now or by that entry."""
        return recording.facts_applied(self._tables, run, entry)

    def restarted_runs(self, request: Request) -> list[RunName]:
        """The restarted runs that the request may reach at any site, as far as their names tell."""
        if not (restarted := self._state.restarted):
            return []
        listed = {key: own.listed for key, own in request.keys.items() if not own.spans}
        return [run for run in restarted.fitting(listed) if run in self._tables.runs_changed]

    @property
    def last_stamp(self) -> float:
        """The stamp of the last urgent fact that was stated here. For a snapshot it is unknown."""
        return self._tables.last_stamp if self.as_of is None else math.inf

    def kept_digests(self, default_name: str) -> bytes:
        return self._tables.kept_digests.get(default_name, b"")

    def has_forgotten(self, run: RunName) -> bool:
        """Whether the site has forgotten any stream of the run."""
        return run in self._tables.lapsed or RunName(run.name) in self._tables.lapsed

    def records_changed_since(self, index: int) -> list[RunName]:
        changed = self._tables.runs_changed
        return list(itertools.takewhile(lambda run: changed[run] > index, reversed(changed)))

    def simulation(self, name: str) -> SimulationRow | None:
        """The name of a side stream, which format 1 showed, gives that stream alone."""
        if simulation := self._tables.simulations.get(name):
            return simulation if self.may_see(name) else None
        stream = self._tables.streams.get(name)
        return numbering.of_one_stream(stream) if stream and self.may_see(stream.source) else None

    def select(self, request: Request) -> list[str]:
        """The simulations that have a variable which its keys select."""
        groups = self.groups_of(self.numbers_matching(request))
        return sorted({name for own in groups for name in asked_of(request, own).sources})

    def select_among(self, names: set[str], request: Request) -> list[str]:
        """As `select`, but it looks only at these simulations."""
        kinds = (one for name in names for one in self.streams_in(name).of_each_kind())
        own = {number for one in kinds for number in one.schema.variables.tolist()}
        groups = self.groups_of(sorted(own and own.intersection(self.numbers_matching(request))))
        return sorted({name for one in groups for name in names & asked_of(request, one).sources})

    def streams_in(self, name: str) -> Streams:
        """A simulation's streams, if the reader may see it."""
        streams = numbering.streams_of(self._state, name)
        return streams if streams and self.may_see(streams[0].source) else NO_STREAMS

    def streams_by_default_name(self, name: str) -> Streams:
        """The streams with variables whose keys give that name, apart from any run's time."""
        return self._visible(self._state.by_default_name.get(name, NO_STREAMS))

    def is_terminated(self, name: str) -> bool:
        return self.streams_in(name).any_terminated

    def continuations(self, name: str) -> list[str]:
        return numbering.continuations(self.streams_in, name)

    def last_before_rescue(self, name: str) -> int:
        """Later changes of an ended simulation may have the numbers of lost ones."""
        simulation = self.simulation(name)
        return (simulation and simulation.ended_after) or self.last_change(name)

    def last_change(self, name: str) -> int:
        """The number of a simulation's last change, or 0 if the site has never had it."""
        if simulation := self.simulation(name):
            return simulation.last
        hidden = name in self._tables.simulations or name in self._tables.streams
        projects = self._state.recorded_projects if self._projects is None else self._projects
        return 0 if hidden else forgetting.forgotten_steps(self._tables, name, projects)

    def forgotten_withdrawals(self, names: set[str]) -> dict[str, int]:
        """The number of the last one, for each of these simulations that has any."""
        projects = self._state.recorded_projects if self._projects is None else self._projects
        return forgetting.forgotten_withdrawals(self._tables, names, projects)

    def changes(self, name: str, numbers: Ints) -> list[Change]:
        return changes.read(self._tables, self._logged(name), self.streams_in(name), numbers)

    def whole_log(self, name: str) -> tuple[WholeLog, bool]:
        """Reads on in a simulation's log, and also says whether that has reached its end."""
        simulation, logs = self._logged(name), self._whole_logs
        # It starts anew if a stream is forgotten.
        key = name, len(self._tables.forgotten)
        log = logs.get(key) or WholeLog(self._state)
        is_read = log.catch_up(simulation)
        logs[key] = log
        return log, is_read

    def _logged(self, name: str) -> SimulationRow:
        return self.simulation(name) or SimulationRow(name, last=self.last_change(name))

    def stamps(self, name: str) -> Stamps:
        return Stamps(simulation.stamps if (simulation := self.simulation(name)) else b"")

    def last_of_series(
        self, variables: Sequence[Variable], first: tuple[float, float], last: tuple[float, float]
    ) -> list[Moment | None]:
        """Each variable's latest readable moment within those bounds, on whatever grid."""
        numbers, knowns = self._state.numbers, self._tables.variables
        names = sorted({simulation_name(variable) for variable in variables})
        kinds = (one for name in names for one in self.streams_by_default_name(name).of_each_kind())
        schemas = {stream.schema for stream in kinds}
        held = {number for schema in schemas for number in schema.variables.tolist()}
        grids = sorted({knowns[number].variable.key["gridspec"] for number in held})
        series = [
            [numbers.get(replace(own, key=own.key | {"gridspec": grid}).identity) for grid in grids]
            for own in variables
        ]
        asked = sorted(held.intersection(number for own in series for number in own))
        latest = self._last_readable(asked, first, last)
        return [max((latest[n] for n in own if n in latest), default=None) for own in series]

    def _last_readable(
        self, variables: Iterable[int], first: tuple[float, float], last: tuple[float, float]
    ) -> dict[int, Moment]:
        """The latest readable moment within those bounds, of each variable that has one."""
        knowns, found = self._tables.variables, dict[int, Moment]()
        groups: defaultdict[Streams, list[int]] = defaultdict(list)
        for number in variables:
            if (latest := knowns[number].latest) and latest >= first:
                groups[self._state.streams_of[number]].append(number)
        for streams, numbers in groups.items():
            for stream in streams.latest_first(first, last):
                if all(n in found and found[n] >= stream.ends for n in numbers):
                    break
                steps = stream.steps_between(first, last)
                for alike in stream.alike(numbers):
                    if len(readable := stream.readable(alike[0], steps)):
                        moment = stream.moment(int(readable[-1]))
                        found |= {n: max(moment, found.get(n, moment)) for n in alike}
        return found
