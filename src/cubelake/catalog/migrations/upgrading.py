"""What a site does when it takes up a newer format, and the rules that only format 2 has.

The first gateway to open an older catalog logs one entry that takes it through every later format.

A site of format 2 recorded restarts in place of attempts. Those rules must stay exactly as they
were, since stored logs hold such entries.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.migrations import older_changes, older_hiding, scheduling
from cubelake.catalog.records import CopiedFields, Restart, Upgrade
from cubelake.catalog.rules.scheduling import note_restart
from cubelake.catalog.runs import hiding, numbering, site_orders, stamps
from cubelake.catalog.runs.same_bytes import name_steps
from cubelake.catalog.runs.stamps import Stamps
from cubelake.catalog.runs.step_expiry import share_expiries
from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Restarted, SimulationRow
from cubelake.catalog.state.spans import NO_STREAMS
from cubelake.catalog.state.tables import Tables
from cubelake.model.calendars import CALENDAR_KEY
from cubelake.model.field import GRID_FILE_KEY, Variable, key_text
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.model.run_names import run_name, simulation_name
from cubelake.protocol.formats import FORMAT
from cubelake.runs import attempts
from cubelake.runs.attempts import MEMBER_KEY, Attempt, end_of
from cubelake.runs.record import ANY_PROJECT, FieldSelection, RunName, RunRecord, Versions, merge


def upgrades_from(stored: int) -> list[Upgrade]:
    """Returns the records that migrate a site. Formats 1 to 3 reach format 4 in one step."""
    return [Upgrade(newer, newer == 5) for newer in (4, 5, FORMAT) if newer > stored]


def upgrade(state: State, record: Upgrade) -> None:
    tables, newer = state.tables, record.format
    if tables.format < 2 <= newer:
        _mark_for_rereading(tables)
        _number_changes(state)
    if tables.format < 3 <= newer:
        _make_records(state)
        scheduling.migrate(state)
    if tables.format < 4 <= newer:
        _give_fields_their_states(state)
        _mark_as_unchecked(tables)
        tables.format_before = tables.format if tables.runs else 0
    if tables.format < 5 <= newer:
        _give_versions(state)
        _rename_calendar_keys(state)
        older_changes.migrate_publications(state)
        scheduling.keep_earlier_spacings(state, and_last=record.keeps_last_spacings)
        tables.format_before = tables.format if tables.runs else 0
        tables.sent, tables.repeats, tables.jobs, tables.makers, tables.mixable = {}, [], {}, {}, {}
    if tables.format < 6 <= newer:
        records = (one for own in tables.runs.values() for one in own.values())
        tables.seen_in_format_5 = {
            one.run: one.seen for one in records if one.urgent and one.claims
        }
    if tables.format < 7 <= newer:
        _leave_format_6(state)
    tables.format = max(tables.format, newer)
    _drop_unmoved_cursors(tables)


def _leave_format_6(state: State) -> None:
    tables = state.tables
    if tables.format < 6:
        records = (one for own in tables.runs.values() for one in own.values())
        tables.seen_in_format_5 = {one.run: one.seen for one in records if one.claims}
    for run, seen in tables.seen_in_format_5.items():
        if record := tables.runs.get(run.name, {}).get(run.project):
            tables.runs[run.name] = tables.runs[run.name] | {
                run.project: replace(record, older=seen)
            }
    tables.seen_in_format_5 = {}
    tables.awaits_eras = tables.format < 6  # That was reached only once every disk had one.


def _rename_calendar_keys(state: State) -> None:
    """Before format 5, `--set calendar=` was a label like any other, and dates stayed Gregorian."""
    knowns = state.tables.variables
    old = {n: own.variable for n, own in enumerate(knowns) if CALENDAR_KEY in own.variable.key}
    for number, variable in old.items():
        key = {k + "_label" * (k == CALENDAR_KEY): value for k, value in variable.key.items()}
        knowns[number] = replace(knowns[number], variable=replace(variable, key=key))
        state.numbers[knowns[number].variable.identity] = state.numbers.pop(variable.identity)
    if held := [number for number in old if knowns[number].latest]:
        state.searchable.remove_all({number: old[number] for number in held})
        state.searchable.add_all({number: knowns[number].variable for number in held})
        state.note_reshaped(held)


def _mark_as_unchecked(tables: Tables) -> None:
    """Before format 4, an upload left alone what other sites had withdrawn of its keys."""
    for stream in tables.streams.values():
        if stream.last and (simulation := tables.simulations.get(stream.source)):
            stream.note_unchecked(1, Stamps(simulation.stamps).not_before(simulation.last))


def _mark_for_rereading(tables: Tables) -> None:
    """Marks every field that format 1 named, so that upkeep reads its header again."""
    tables.unread = {name: (0, own.last) for name, own in tables.streams.items() if own.expiries}
    tables.outdated = set(range(len(tables.variables)))
    tables.staged_by_older = set(tables.staged)


def _drop_unmoved_cursors(tables: Tables) -> None:
    """Drops format 1's cursors that stand at 0, which mean the same as having none."""
    moved = {s: {n: at for n, at in named.items() if at} for s, named in tables.cursors.items()}
    tables.cursors = {stream: named for stream, named in moved.items() if named}


def _number_changes(state: State) -> None:
    """Gives format 1's streams their logs. The steps of side streams become backfills."""
    tables, samples = state.tables, {}
    for stream in sorted(tables.streams.values(), key=lambda one: (len(one.name), one.name)):
        if stream.schema not in samples:
            variables = (tables.variables[n].variable for n in stream.schema.variables.tolist())
            samples[stream.schema] = {simulation_name(one): one for one in variables}.values()
        numbering.enter.present(state, stream)
        numbering.learn_names.present(state, stream, samples[stream.schema])
        simulation = tables.simulations[stream.simulation]
        kind = numbering.ChangeKind.BACKFILL if simulation.last else numbering.ChangeKind.STEP
        place = len(simulation.streams) - 1
        grown = replace(
            simulation,
            last=simulation.last + stream.last,
            head=max(simulation.head or stream.ends, stream.ends),
            log=simulation.log
            + numbering.ONE_ROW.pack(simulation.last + 1, stream.last, place, 1, kind),
        )
        state.put_simulation(grown.name, grown)
        if simulation.last:
            state.note_change(stream)
        share_expiries.present(state, [(stream, np.arange(stream.first_kept, stream.last + 1))])
    state.index_streams()


def _give_fields_their_states(state: State) -> None:
    older_hiding.migrate(state)
    older_hiding.supersede_all_saved_again(state)
    older_hiding.supersede_all_outlived(state)
    runs = state.tables.runs
    for record in (runs[name][project] for name in sorted(runs) for project in sorted(runs[name])):
        for _, orders in sorted(record.withdrawals.items()):
            for order in orders:
                site_orders.supersede_corrected.present(state, record.run, order)


def _make_records(state: State) -> None:
    """Gives each simulation its record. Every restart becomes an attempt that named no number.

    Owners are taken as agreed, so that no run has to wait for a site that is silent just now.
    """
    tables = state.tables
    records = records_of(one.restart for one in tables.restarts)
    for name, streams in sorted(state.by_default_name.items()):
        for simulation in map(tables.simulations.__getitem__, sorted(streams.sources)):
            run, shown = RunName(name, simulation.project), [simulation.name] * simulation.published
            facts = RunRecord(run, frozenset([tables.site]), frozenset(shown), agreed=True)
            records[run] = merge(records.get(run, facts), facts)
    if state.by_project:
        records[ANY_PROJECT] = RunRecord(ANY_PROJECT, agreed=True)
    for run in sorted(records):
        state.put_record(run, records[run])
    facts_applied: defaultdict[RunName, list[tuple[int, Versions]]] = defaultdict(list)
    for one in tables.restarts:
        steps = facts_applied[RunName(one.restart.name, one.restart.project)]
        versions = dict(steps[-1][1]) if steps else {}
        versions[one.restart.site] = max(versions.get(one.restart.site, 0.0), one.restart.issued)
        steps.append((one.entry, versions))
    tables.facts_applied = {run: tuple(steps) for run, steps in facts_applied.items()}
    for name, simulation in list(tables.simulations.items()):
        tables.simulations[name] = with_epochs(state, simulation)
    own = (one.restart.issued for one in tables.restarts if one.restart.site == tables.site)
    tables.last_stamp = max(own, default=0.0)
    tables.restarts = []
    state.restarts_of.clear()


def records_of(restarts: Iterable[Restart]) -> dict[RunName, RunRecord]:
    """Returns the records that say the same as these restarts. Every site makes the same ones."""
    by_run: defaultdict[RunName, list[Restart]] = defaultdict(list)
    for restart in restarts:
        by_run[RunName(restart.name, restart.project)].append(restart)
    records = {}
    for run, own in by_run.items():
        own.sort(key=lambda one: one.issued)
        claims = attempts.joined(map(_claims_of, own))
        versions = {one.site: one.issued for one in own}
        facts = RunRecord(run, claims=claims.tobytes(), seen=versions, urgent=versions)
        records[run] = merge(RunRecord(run), facts)
    return records


def _claims_of(restart: Restart) -> attempts.Claims:
    attempt, members = Attempt(opened=restart.issued), restart.members
    codes = [attempts.EVERY_MEMBER] if members is None else map(attempts.code_of, members)
    rows = [attempts.claim_steps(attempt, code, Moments.of([restart.start])) for code in codes]
    claims = attempts.joined(rows).copy()
    claims["last"], claims["stride"] = complex(*end_of(restart.run)), 0
    claims["site"] = attempts.code_of(restart.site)
    claims["stamp"] = restart.issued
    claims["born"] = restart.issued - math.ulp(restart.issued) * np.arange(len(claims))
    return claims


def with_epochs(state: State, simulation: SimulationRow) -> SimulationRow:
    """Returns the row with an epoch for each restart. Any of those may have come late."""
    streams = state.by_simulation.get(simulation.name, NO_STREAMS)
    names = {name for stream in streams for name in stream.default_names}
    known = [one for name in sorted(names) for one in state.restarts_of.get(name, ())]
    rows, late, latest = [], [], 0.0
    for one in sorted(known, key=lambda one: one.entry):
        restart, run = one.restart, one.restart.run
        if restart.project == simulation.project and (
            run is None or any(stream.begins[0] <= run <= stream.ends[0] for stream in streams)
        ):
            latest = max(latest, restart.issued)
            rows.append((one.logged.get(simulation.name, 0), 0, complex(0, latest)))
            reach = complex(*restart.start), complex(*end_of(run))
            late.append((simulation.last, complex(0, restart.issued), *reach))
    return replace(
        simulation,
        epochs=np.array(rows, stamps.EPOCH).tobytes(),
        late=np.array(late, stamps.LATE).tobytes(),
    )


# Format 2's rules


def supersedes(restart: Restart, variable: Variable, moment: Moment) -> bool:
    """Whether the restart replaces this field at the restart's own site."""
    reached = restart.start <= moment <= end_of(restart.run) and not restart.only_elsewhere
    return reached and _is_among(restart, variable)


def _is_among(restart: Restart, variable: Variable) -> bool:
    if restart.members is not None and variable.key.get(MEMBER_KEY) not in restart.members:
        return False
    return simulation_name(variable) == restart.name and GRID_FILE_KEY not in variable.key


def apply_restart(state: State, restart: Restart) -> bool:
    """Hides what it replaces. If it comes late, steps saved since a later restart stay."""
    tables, known = state.tables, state.restarts_of[restart.name]
    rank = restart.issued, restart.site
    if any((one.restart.issued, one.restart.site) == rank for one in known):
        return False
    later = [
        one.entry
        for one in known
        if (one.restart.run, one.restart.project) == (restart.run, restart.project)
        and (one.restart.issued, one.restart.site) > rank
    ]
    spared = restart.only_elsewhere and (not restart.entry or restart.site == tables.site)
    selections = [] if spared else _restarted_fields(state, restart, min(later, default=None))
    axes = tables.streams[selections[-1].stream].axes if selections else ("date", "time")
    reason = f"restarted at {restart.site} from {key_text(time_key(axes, *restart.start))}"
    streams = state.by_default_name.get(restart.name, NO_STREAMS)
    logged = _last_changes(tables, restart, (stream.source for stream in streams))
    replaced = hiding.hide(state, selections, "superseded", reason)
    if not later:
        touched = sorted({number for one in selections for number in one.variables or ()})
        last_base, _ = end_of(restart.run)
        note_restart(state, scheduling.restarted(state, touched, restart.start, last_base))
    restart = replace(restart, entry=restart.entry or state.index)
    tables.restarts.append(restarted := Restarted(restart, state.index, replaced, logged))
    known.append(restarted)
    return True


def _restarted_fields(state: State, restart: Restart, until: int | None) -> list[FieldSelection]:
    """Returns the fields that the restart reaches, of those that were saved before that entry."""
    tables, selections = state.tables, []
    for stream in state.by_default_name.get(restart.name, NO_STREAMS):
        steps = stream.steps_between(restart.start, end_of(restart.run))
        steps = steps if until is None else steps[steps <= stream.last_at(until - 1)]
        if len(steps) and tables.simulations[stream.source].project == restart.project:
            numbers = stream.schema.variables.tolist()
            among = [n for n in numbers if _is_among(restart, tables.variables[n].variable)]
            selections.append(FieldSelection(stream.name, ranges_of(steps), frozenset(among)))
    return selections


def _last_changes(tables: Tables, restart: Restart, names: Iterable[str]) -> dict[str, int]:
    """Returns the last change of each simulation concerned. Other forecast runs are left out."""
    own = restart.name if restart.run is None else run_name(restart.name, restart.run)
    return {
        name: tables.simulations[name].last
        for name in names
        if name == own or restart.run is None or not name.startswith(restart.name + "_")
    }


def _give_versions(state: State) -> None:
    """Gives versions to the fields that were saved before format 5.

    Nothing was kept of a copy's original, so every copy is untraced.
    """
    for stream in state.tables.streams.values():
        copies = [
            CopiedFields(step, variables, None)
            for variables, steps in ((None, stream.copied), *stream.mirrored)
            for step in sequences_in(steps).tolist()
        ]
        if stream.last:
            name_steps.present(state, stream, 0, copies, era=0)
