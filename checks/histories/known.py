"""The known issues that histories meet. Delete a case when its fix lands."""

from collections.abc import Callable
from typing import NamedTuple

from checks.histories.calls import UPLOADS, Call
from checks.histories.findings import Disagreement
from checks.histories.model import Run


class Scene(NamedTuple):
    found: Disagreement
    before: Run  # the last call
    after: Run
    history: list[Call]


class Case(NamedTuple):
    name: str
    rule: str  # how the disagreement's rule begins
    fits: Callable[[Scene], bool]
    example: str


def _step_is_spread(scene: Scene) -> bool:
    shown, readable = scene.before.shown(), scene.before.readable()
    return any(
        (site, other) not in shown
        for site, key in shown
        for other in readable
        if other in scene.found.keys and (other.member, other.day) == (key.member, key.day)
    )


def _variables_are_gone(scene: Scene) -> bool:
    left = {key[:2] for key in scene.after.readable()}
    return not any(key[:2] in left for key in scene.found.keys)


def _was_uploaded_to_two_sites(scene: Scene) -> bool:
    held = [one for one in scene.after.held if one.key in scene.found.keys]
    return any(
        scene.history[one.batch - 1].kind in UPLOADS
        and (one.key, one.version) == (other.key, other.version)
        and one.site != other.site
        and one.batch > other.batch
        for one in held
        for other in held
    )


def _job_has_used_replace(scene: Scene) -> bool:
    last = scene.history[-1]
    own = [call for call in scene.history if call.job == last.job]
    return bool(last.job) and last.attempt is None and any(call.replace for call in own)


def _restart_only_goes_further(scene: Scene) -> bool:
    last, readable = scene.history[-1], scene.before.readable()
    unchanged = all(readable.get(key, v) == v for key, v in scene.after.readable().items())
    return last.supersede and last.attempt is None and unchanged


CASES = [
    Case(
        "a variable that is added or copied at another site keeps its own expiry",
        "half of a step expires across sites",
        _step_is_spread,
        "ingest params=165 site=orca expires=1; ingest params=167 site=lynx; wait",
    ),
    Case(
        "a variable that has wholly gone is missing outside the run's readable steps too",
        "`all` lacks a field that is not due",
        _variables_are_gone,
        "ingest site=orca expires=1; ingest members=2 params=165 days=4 site=lynx again; wait",
    ),
    Case(
        "a field that was uploaded to two sites is announced wrongly",
        "subscriber",
        _was_uploaded_to_two_sites,
        "ingest site=orca; ingest site=lynx again; withdraw days=3 site=orca",
    ),
    Case(
        "replace lets a replaced job write on",
        "ingest gets no refusal, not Conflict",
        _job_has_used_replace,
        "ingest site=orca job=1; ingest site=orca attempt=2; ingest site=orca job=1 replace",
    ),
    Case(
        "supersede opens no attempt if it only adds later steps",
        "a receipt names another attempt",
        _restart_only_goes_further,
        "ingest days=1/2 site=orca; ingest days=2/3 site=orca supersede again",
    ),
]


def name_of(scene: Scene) -> str | None:
    for case in CASES:
        if scene.found.rule.startswith(case.rule) and case.fits(scene):
            return case.name
    return None
