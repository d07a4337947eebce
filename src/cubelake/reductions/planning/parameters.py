"""Gives each parameter its own stages: the statistics named for it, and thresholds in its units."""

from functools import cache
from itertools import starmap, zip_longest

from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.model.conversion import threshold_in
from cubelake.model.field import Variable
from cubelake.model.measures import measure_of
from cubelake.model.reduction import WIND_SPEED, Stage, branches
from cubelake.model.winds import SPEED_OF
from cubelake.reductions.planning.sense import common_length
from cubelake.reductions.planning.tracks import InputSeries

Stages = tuple[Stage, ...]


def by_stages(stages: Stages, tracks: list[InputSeries]) -> list[tuple[Stages, list[InputSeries]]]:
    """The series that go through the same stages. Raises BadRequest if one is given none."""
    if not any(stage.by_param or stage.units for stage in stages):
        if any(stage.thresholds for stage in stages):
            for track in {(t.meaning, t.variable.key["param"]): t for t in tracks}.values():
                _in_own_units(stages, track, common_length(track.times))
        return [(stages, tracks)]
    # A statistic over models is whole only with all those of the answer.
    models = tuple(dict.fromkeys(track.variable.key.get("model", "") for track in tracks))
    stages = tuple(
        replace(stage, members=max(stage.members, models, key=len))
        if stage.over == "model"
        else stage
        for stage in stages
    )
    derives = WIND_SPEED in stages and any(t.variable.key["param"] in SPEED_OF for t in tracks)
    alike: dict[tuple, list[InputSeries]] = {}
    length_of = cache(common_length)
    for track in tracks:
        numbers = track.variable.units, track.meaning, length_of(track.times)
        alike.setdefault((_names(track.variable, derives), *numbers), []).append(track)
    found: list[tuple[Stages, list[InputSeries]]] = []
    for (names, *_, per), own in alike.items():
        is_no_wind = derives and own[0].variable.key["param"] not in SPEED_OF
        chosen = tuple(
            _chosen(stage, names) for stage in stages if not (is_no_wind and stage == WIND_SPEED)
        )
        chosen = _in_own_units(chosen, own[0], per)
        if others := next((theirs for same, theirs in found if same == chosen), None):
            others += own
        else:
            found.append((chosen, own))
    return found


def _in_own_units(stages: Stages, track: InputSeries, per: str) -> Stages:
    """`per` is the time that each stored field covers."""

    def converted(at: int, stage: Stage) -> Stage:
        before = branches(stages[:at]) if stage.thresholds else []
        measures = [measure_of(track.variable, track.meaning, way, per) for way in before]
        thresholds = []
        for (how, number), units in zip_longest(stage.thresholds, stage.units):
            limits = {threshold_in(number, units, own, track.variable) for own in measures}
            if len(limits) > 1:
                raise BadRequest(f"reduce: {number:g} {units} is another number in each statistic")
            thresholds.append((how, limits.pop()))
        return replace(stage, thresholds=tuple(thresholds))

    return tuple(starmap(converted, enumerate(stages)))


def _names(variable: Variable, derives: bool) -> tuple[str, str]:
    if derives and (speed := SPEED_OF.get(variable.key["param"])):
        return speed.short_name, speed.param
    return variable.short_name.lower(), variable.key["param"].lower()


def _chosen(stage: Stage, names: tuple[str, str]) -> Stage:
    if not stage.by_param:
        return stage
    named = [own for name, own in stage.by_param if name in names]
    if len(named) != 1:
        raise BadRequest(
            f"reduce: the answer holds {names[0]} ({names[1]}), which must be named once among"
            f" the statistics over `{stage.over}`. They are for {', '.join(dict(stage.by_param))}"
        )
    # These three are settled for the stage as a whole, from the rest of the request.
    return replace(named[0], utc_offset=stage.utc_offset, members=stage.members, onto=stage.onto)
