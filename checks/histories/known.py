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


def _supersede_looks_like_a_job_that_moved(scene: Scene) -> bool:
    last, run = scene.history[-1], scene.before
    holders = {one.site for one in run.live() if one.key.day >= min(last.days)}
    return holders == {run.silent} and last.supersede and last.attempt is None


CASES = [
    Case(
        "a field that was uploaded to a second site with new ones is announced wrongly",
        "subscriber",
        _was_uploaded_to_two_sites,
        "ingest params=165 site=orca; ingest site=lynx again; withdraw days=3 site=orca",
    ),
    Case(
        "supersede takes steps that only a silent site has for a job that has moved",
        ("a field is not readable", "a receipt names another attempt", "ingest gets", "step gets"),
        _supersede_looks_like_a_job_that_moved,
        "ingest site=orca; cut site=orca; ingest days=2 site=lynx supersede again",
    ),
]


def name_of(scene: Scene) -> str | None:
    for case in CASES:
        if scene.found.rule.startswith(case.rule) and case.fits(scene):
            return case.name
    return None
