"""Gives each parameter its own stages, where a request names a statistic for each."""

from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.model.field import Variable
from cubelake.model.reduction import WIND_SPEED, Stage
from cubelake.model.winds import SPEED_OF
from cubelake.reductions.planning.tracks import InputSeries

Stages = tuple[Stage, ...]


def by_stages(stages: Stages, tracks: list[InputSeries]) -> list[tuple[Stages, list[InputSeries]]]:
    """The series that go through the same stages. Raises BadRequest if one is given none."""
    if not any(stage.by_param for stage in stages):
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
    alike: dict[tuple[str, str], list[InputSeries]] = {}
    for track in tracks:
        alike.setdefault(_names(track.variable, derives), []).append(track)
    found: list[tuple[Stages, list[InputSeries]]] = []
    for names, own in alike.items():
        is_no_wind = derives and own[0].variable.key["param"] not in SPEED_OF
        chosen = tuple(
            _chosen(stage, names) for stage in stages if not (is_no_wind and stage == WIND_SPEED)
        )
        if others := next((theirs for same, theirs in found if same == chosen), None):
            others += own
        else:
            found.append((chosen, own))
    return found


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
