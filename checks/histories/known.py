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
    rule: str | tuple[str, ...]  # how the disagreement's rule begins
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


def _steps_that_are_there(scene: Scene) -> set[bool]:
    """For each step of an unnumbered `supersede` that changes no field."""
    last, readable = scene.history[-1], scene.before.readable()
    if not last.supersede or last.attempt or (readable.keys() & last.keys and not last.again):
        return set()
    return {any(other[::2] == key[::2] for other in readable) for key in last.keys}


def _supersede_fills_a_variable(scene: Scene) -> bool:
    repeats = scene.before.readable().keys() & scene.history[-1].keys
    return _steps_that_are_there(scene) == {True} and bool(repeats)


def _expired_at_two_sites(scene: Scene) -> bool:
    gone = [
        one for one in scene.after.held if one.key in scene.found.keys and one.state == "expired"
    ]
    return len({one.site for one in gone}) > 1 and len({one.version for one in gone}) > 1


def _gaps_were_superseded(scene: Scene) -> bool:
    hidden = {one.key for one in scene.after.held if one.state in ("superseded", "expired")}
    return scene.found.keys <= hidden and "superseded" in scene.found.detail


def _days_were_at_several_sites(scene: Scene) -> bool:
    days = {key.day for key in scene.found.keys}
    return len({one.site for one in scene.after.held if one.key.day in days}) > 1


CASES = [
    Case(
        "a variable that is added or copied at another site keeps its own expiry",
        "half of a step expires across sites",
        _step_is_spread,
        "ingest params=165 site=orca expires=1; ingest params=167 site=lynx; wait",
    ),
    Case(
        "a field that was uploaded to a second site with new ones is announced wrongly",
        "subscriber",
        _was_uploaded_to_two_sites,
        "ingest params=165 site=orca; ingest site=lynx again; withdraw days=3 site=orca",
    ),
    Case(
        "replace lets a replaced job write on",
        "ingest gets no refusal, not Conflict",
        _job_has_used_replace,
        "ingest site=orca job=1; ingest site=orca attempt=2; ingest site=orca job=1 replace",
    ),
    Case(
        "supersede opens no attempt for some uploads that add steps and change no field",
        ("a receipt names another attempt", "a field is readable that should not be"),
        lambda scene: False in _steps_that_are_there(scene),
        "ingest days=1/2 site=orca; ingest days=2/3 site=orca supersede again",
    ),
    Case(
        "supersede hides other variables if it repeats some fields and adds others",
        ("a field is not readable", "a receipt names another attempt"),
        _supersede_fills_a_variable,
        "ingest params=165 days=1/3 site=orca; ingest params=167 days=1/2 site=orca;"
        "ingest params=165 days=1/2/3 site=orca supersede again",
    ),
    Case(
        "a field that was saved again at another site is not announced once it has expired",
        "subscriber: a field is never announced",
        _expired_at_two_sites,
        "ingest days=1 site=lynx attempt=1 expires=1; wait;"
        "ingest days=1 site=kestrel attempt=4 expires=2; wait",
    ),
    Case(
        "a snapshot loses the gap of a superseded field once that variable changes",
        "a snapshot gives other gaps",
        _gaps_were_superseded,
        "ingest members=2 params=167 days=2/3 site=lynx;"
        "step members=2 params=165 days=2 site=lynx attempt=4;"
        "ingest members=2 params=167 days=1/2/3 site=lynx replace",
    ),
    Case(
        "the steps of one call come out of order if another site has had one of them",
        "subscriber: steps come out of order",
        _days_were_at_several_sites,
        "ingest params=167 days=2 site=lynx expires=1; wait;"
        "ingest params=165 days=1/2 site=kestrel; ingest days=2 site=kestrel attempt=2",
    ),
]


def name_of(scene: Scene) -> str | None:
    for case in CASES:
        if scene.found.rule.startswith(case.rule) and case.fits(scene):
            return case.name
    return None
