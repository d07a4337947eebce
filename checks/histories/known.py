"""The known issues that histories meet. Delete a case when its fix lands."""

from collections.abc import Callable
from typing import NamedTuple

from checks.histories.calls import Call, Key
from checks.histories.findings import Disagreement
from checks.histories.model import Held, Run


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


def _repeated_a_silent_site(scene: Scene) -> bool:
    """The same bytes went to a second site behind a cut, and no checksum shows that."""

    def was_silent(site: str, call: int) -> bool:
        cuts = [one for one in scene.history[:call] if one.kind in ("cut", "heal")]
        return bool(cuts) and cuts[-1].site == site

    def step_of(field: Held) -> set[tuple[Key, int]]:
        own = (one for one in held if (one.batch, one.key.day) == (field.batch, field.key.day))
        return {(one.key, one.version) for one in own}

    held = scene.after.held
    return any(
        (one.key, one.version) == (other.key, other.version)
        and one.batch > other.batch
        and was_silent(other.site, one.batch)
        and (step_of(one) != step_of(other) or "expired" in (one.state, other.state))
        for one in held
        if one.key in scene.found.keys
        for other in held
    )


def _supersede_looks_like_a_job_that_moved(scene: Scene) -> bool:
    last, run = scene.history[-1], scene.before
    holders = {one.site for one in run.live() if one.key.day >= min(last.days)}
    return holders == {run.silent} and last.supersede and last.attempt is None


CASES = [
    Case(
        "a silent site's field that is uploaded again among others is announced again",
        "subscriber",
        _repeated_a_silent_site,
        "ingest params=165 site=orca; cut site=orca; ingest site=lynx again; heal;"
        "withdraw days=3 site=orca",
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
