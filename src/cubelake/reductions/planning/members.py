"""Groups the rows of several series by their time: an ensemble's members, or a wind's parts."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import cache
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.errors import BadRequest, Missing
from cubelake.model.calendars import CALENDAR_KEY, as_gregorian_months, begin_months
from cubelake.model.ensembles import ROLE_KEY, are_members, product_of
from cubelake.model.field import CELL_METHODS, SOFT_KEYS, TIME_OFFSET_KEY, Identity, Variable
from cubelake.model.moments import Moments
from cubelake.model.quantities import refuse_mixed_units
from cubelake.model.reduction import MEMBER_KEYS, Stage
from cubelake.model.winds import NEEDS_BOTH, SPEED_OF, Speed
from cubelake.reductions.planning.tracks import Grouping, InputSeries, Times, without_keys

# These tell quantities apart, even if each member has one of them.
_OWN_KEYS = {"param", "levtype", "levelist", "experiment", *MEMBER_KEYS, *SOFT_KEYS} - {"gridspec"}
_LEVEL = "levtype", "levelist"
_NEAR_THE_SURFACE = 10  # metres. CMIP lets a model choose its height up to this.
OTHER_RUN = "the join takes the wind's components from two runs: ask for each run by itself"
Member = tuple[str | None, ...]  # its number and its role, or else its model or realization


class Team(NamedTuple):
    """Series that become one."""

    variable: Variable
    tracks: list[InputSeries]
    due: int  # members, for a row to be whole


def ensembles(tracks: list[InputSeries], stage: Stage, known: Iterable[Variable]) -> list[Team]:
    """`known` are all variables that matched the request, so absent members are missed."""
    if not any(stage.over in track.variable.key for track in tracks):
        message = f"reduce: the fields asked for have no key {stage.over} to reduce over"
        if stage.over == "number" and any("realization" in one.variable.key for one in tracks):
            message += ". Their members are named by `realization`, as in `realization-mean`"
        raise _too_few(message, stage.over, ["all"])
    keys = [variable.key for variable in known]
    kinds = _kinds(stage.over, [*(track.variable.key for track in tracks), *keys])
    alike: dict[object, tuple[list[InputSeries], list[dict[str, str]]]] = {}
    for track, kind in zip(tracks, kinds, strict=False):
        alike.setdefault(kind, ([], []))[0].append(track)
    for key, kind in zip(keys, kinds[len(tracks) :], strict=True):
        if kind in alike:
            alike[kind][1].append(key)
    return [team for own in alike.values() for team in _ensembles_of(stage, *own)]


def _kinds(over: str, keys: list[dict[str, str]]) -> list[object]:
    """Only series of one kind are pooled, so a stored spread never counts as a member."""
    return list(zip(are_members(over, keys), map(product_of, keys), strict=True))


def _ensembles_of(
    stage: Stage, tracks: list[InputSeries], known: list[dict[str, str]]
) -> list[Team]:
    naming = (stage.over, ROLE_KEY) if stage.over == "number" else (stage.over,)

    def member(key: dict[str, str]) -> Member:
        return (*map(key.get, naming),)

    keys = [track.variable.key for track in tracks]
    is_one_role = len({member(key)[1:] for key in [*keys, *known]}) == 1
    if both := _two_calendars(stage.over, tracks):
        raise BadRequest(
            f"reduce: a statistic over `{stage.over}` needs one calendar, but {both}. Take months,"
            " seasons or years first, and this statistic after all those over time"
        )
    following = _following(list(map(member, keys)), keys)
    # An `expver` that has several members is an ensemble of its own, whatever their numbers.
    are_apart = stage.over == "number" and "expver" in following
    are_apart &= len({key.get("expver") for key in keys}) < len(set(map(member, keys)))
    if are_apart:
        by_run: dict[str | None, list[InputSeries]] = {}
        for track in tracks:
            by_run.setdefault(track.variable.key.get("expver"), []).append(track)
        return [team for own in by_run.values() for team in _ensembles_of(stage, own, known)]
    dropped = {*naming[: 1 if is_one_role else 2]} | following
    kept = {name for track in tracks for name in track.variable.key} - dropped
    every, names = sorted(kept), sorted(kept - {"param", *SOFT_KEYS})
    written = _ways_of_writing(tracks, list(map(member, keys)))

    def values_of(key: dict[str, str], names: list[str]) -> tuple[str | None, ...]:
        ignored = written.get(key["param"], ())
        return (*(key.get(name) for name in names if name not in ignored),)

    teams: dict[object, list[InputSeries]] = {}
    for track in tracks:
        teams.setdefault(values_of(track.variable.key, every), []).append(track)
    seen: dict[object, set[Member]] = {}
    for key in known:
        speed, others = SPEED_OF.get(key["param"]), values_of(key, names)
        for param in (key["param"], speed.param) if speed else (key["param"],):
            seen.setdefault((param, others), set()).add(member(key))
    _refuse_two_codings(stage.over, list(teams.values()), names)
    # Ensembles may differ in size, but a statistic over models is of all that the answer has.
    models = set(map(member, keys)) if stage.over == "model" else set()
    found = []
    for own in teams.values():
        refuse_mixed_units(track.variable for track in own)
        key = own[0].variable.key
        members = seen.get((key["param"], values_of(key, names)), set())
        members = members | models | {member(track.variable.key) for track in own}
        grids = "/".join(dict.fromkeys(track.variable.key["gridspec"] for track in own))
        variable = without_keys(own[0].variable, dropped | written.get(key["param"], set()))
        variable = msgspec.structs.replace(variable, key=variable.key | {"gridspec": grids})
        found.append(Team(variable, own, max(len(members), len(stage.members))))
    return found


def _ways_of_writing(tracks: list[InputSeries], members: list[Member]) -> dict[str, set[str]]:
    """By parameter, the keys in which the members' files differ though they hold one quantity.

    Those are the place of a period's time, and the one height of a variable near the surface.
    """
    stamps: dict[str, set[str | None]] = {}
    levels: dict[str, dict[Member, set[tuple[str | None, ...]]]] = {}
    for track, member in zip(tracks, members, strict=True):
        if CELL_METHODS in track.variable.step_type:  # It is of a CF file.
            key = track.variable.key
            stamps.setdefault(key["param"], set()).add(key.get(TIME_OFFSET_KEY))
            by_member = levels.setdefault(key["param"], {})
            by_member.setdefault(member, set()).add((*map(key.get, _LEVEL),))
    found = {param: {TIME_OFFSET_KEY} for param, own in stamps.items() if len(own) > 1}
    for param, by_member in levels.items():
        every = set().union(*by_member.values())
        stated = every - {(None, None)}
        are_alike = all(kind in ("hl", "dp") for kind, _ in stated) and (
            len(stated) == 1 or all(_is_near_the_surface(*level) for level in stated)
        )
        if len(every) > 1 and are_alike and all(len(own) == 1 for own in by_member.values()):
            found.setdefault(param, set()).update(_LEVEL)
    return found


def _is_near_the_surface(levtype: str | None, level: str | None) -> bool:
    is_a_number = level is not None and level.replace(".", "", 1).isdecimal()
    return levtype == "hl" and is_a_number and float(level or 0) <= _NEAR_THE_SURFACE


def in_one_calendar(tracks: list[InputSeries], over: str) -> list[InputSeries]:
    """Members in several calendars take the Gregorian one, if all their rows are whole months."""

    @cache
    def relabelled(times: Times) -> Times | None:
        bounds = times.moments.base, times.begin, times.end
        if times.are_instants or times.moments.lead.any() or not begin_months(*bounds):
            return None
        base, begin, end = map(as_gregorian_months, bounds)
        return replace(times, moments=Moments(base, times.moments.lead), begin=begin, end=end)

    if not (_two_calendars(over, tracks) and all(relabelled(own.times) for own in tracks)):
        return tracks
    return [
        replace(own, variable=without_keys(own.variable, {CALENDAR_KEY}), times=times)
        for own in tracks
        if (times := relabelled(own.times))
    ]


def _two_calendars(over: str, tracks: list[InputSeries]) -> str:
    """Names two members that differ. Ensembles that another key tells apart may each have one."""
    variables = [track.variable for track in tracks]
    if len({variable.key.get(CALENDAR_KEY) for variable in variables}) < 2:
        return ""
    keys = [variable.key for variable in variables]
    free = {over, CALENDAR_KEY, *SOFT_KEYS} | _following([(key.get(over),) for key in keys], keys)
    firsts: dict[object, Variable] = {}
    for own in variables:
        other = firsts.setdefault(without_keys(own, free).identity[0], own)
        if other.calendar != own.calendar:
            both = (f"{over}={each.key.get(over)} is in {each.calendar}" for each in (other, own))
            return " and ".join(both)
    return ""


def _refuse_two_codings(over: str, teams: list[list[InputSeries]], names: list[str]) -> None:
    """Cloud as a fraction in one member and in percent in another would give two statistics."""
    firsts: dict[object, tuple[Variable, set[str | None]]] = {}
    for team in teams:
        own, members = team[0].variable, {track.variable.key.get(over) for track in team}
        alike = own.short_name or own.key["param"], *map(own.key.get, names)
        other, its_members = firsts.setdefault(alike, (own, members))
        if other.key["param"] != own.key["param"] and members != its_members:
            both = (f"{each.key['param']} ({each.units})" for each in (other, own))
            raise BadRequest(
                f"reduce: {own.short_name} is the parameter {' or '.join(both)}, depending on"
                f" `{over}`, and these cannot be pooled. Ask for one of them by its number"
            )


def winds(tracks: list[InputSeries]) -> list[Team]:
    """Any other series passes through as it is."""
    teams: dict[Identity, Team] = {}
    for track in tracks:
        variable, speed = track.variable, SPEED_OF.get(track.variable.key["param"])
        if speed:
            key = without_keys(variable, {"components"}).key | {"param": speed.param}
            names = speed.short_name, _name_of(speed, track), variable.units, "wind_speed"
            variable = Variable(key, variable.axes, *names, variable.step_type)
        team = teams.setdefault(variable.identity, Team(variable, [], 2 if speed else 1))
        team.tracks.append(track)
    for team in teams.values():
        params = {track.variable.key["param"] for track in team.tracks}
        if team.variable.key["param"] in params and len(params) > 1:
            raise BadRequest("reduce: ask for a wind's speed or for its components, not both")
        if len(team.tracks) < team.due:
            message = f"reduce: wind speed needs the other component of {min(params)} too"
            raise _too_few(message, "param", SPEED_OF[min(params)].components.keys() - params)
    if all(team.due == 1 for team in teams.values()):
        raise _too_few(NEEDS_BOTH, "param", SPEED_OF)
    return list(teams.values())


def _too_few(message: str, key: str, lacking: Iterable[str]) -> BadRequest:
    """It lists what is lacking, which tells a subscriber that a later event may bring that."""
    return BadRequest(message, missing=[Missing({key: "/".join(lacking)}, "absent")])


def _name_of(speed: Speed, track: InputSeries) -> str:
    """The speed of a mean wind is less than the mean of its speed."""
    is_stored_mean = track.meaning.statistic == "mean" and track.times.unit is None
    if is_stored_mean and not speed.short_name.startswith("avg_"):
        return f"Speed of the time-mean {speed.long_name.lower().removesuffix(' speed')}"
    is_as_named = is_stored_mean or (track.meaning.statistic == "instant" and not track.times.unit)
    return speed.long_name + ", from a statistic of each component over time" * (not is_as_named)


def side_by_side(members: Sequence[Times], due: int, *, by_run: bool) -> Grouping:
    """A row for each time that any of them has. `takes` count through them, end to end."""
    first, count = members[0], len(members)
    if all(times is first for times in members):
        takes = np.arange(count * len(first)).reshape(count, -1).T.ravel()
        times = first if count >= due else replace(first, whole=np.zeros(len(first), bool))
        return Grouping(times, takes, np.full(len(first), count), {})

    def of_all(name: str) -> np.ndarray:
        return np.concatenate(list(map(attrgetter(name), members)))

    rows = Moments(of_all("moments.base"), of_all("moments.lead")), of_all("begin"), of_all("end")
    every = first.with_rows(*rows, of_all("steps"), of_all("whole"))
    keys = [every.moments.lead, every.moments.base]
    columns = np.stack(keys if by_run else [every.end, every.begin])
    takes = np.lexsort(columns)
    starts = np.flatnonzero(np.append(True, np.diff(columns[:, takes]).any(axis=0)))
    sizes = np.diff(starts, append=len(takes))
    whole = np.logical_and.reduceat(every.whole[takes], starts) & (sizes >= due)
    steps = np.minimum.reduceat(every.steps[takes], starts)
    return Grouping(replace(every[takes[starts]], steps=steps, whole=whole), takes, sizes, {})


def of_one_run(parts: Sequence[Times], pairs: Grouping) -> Grouping:
    """Marks the rows for which a join has taken each of a wind's components from another run."""
    runs = [times.runs for times in parts if times.runs is not None]
    if len(runs) != 2:
        return pairs
    one, other = np.concatenate(runs)[pairs.takes].reshape(-1, 2).T
    if (one == other).all():
        return pairs
    whole = pairs.times.whole & (one == other)
    return pairs._replace(times=replace(pairs.times, whole=whole, cause=OTHER_RUN))


def _following(members: list[Member], keys: list[dict[str, str]]) -> set[str]:
    """The keys that a member decides, as its number does whether it is a control run."""
    return {
        name
        for name in {name for key in keys for name in key} - _OWN_KEYS
        if len({key.get(name) for key in keys}) > 1
        and len(set(zip(members, (key.get(name) for key in keys), strict=True)))
        == len(set(members))
    }
