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
