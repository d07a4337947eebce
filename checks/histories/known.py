"""The known issues that histories meet. Delete a case when its fix lands."""

from collections.abc import Callable
from typing import NamedTuple

from checks.histories.calls import Call, Key
from checks.histories.findings import Disagreement
from checks.histories.model import Held, Run
from checks.histories.uploading import is_behind_the_cut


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
        and step_of(one) != step_of(other)
        for one in held
        if one.key in scene.found.keys
        for other in held
    )


def _supersede_looks_like_a_job_that_moved(scene: Scene) -> bool:
    last, run = scene.history[-1], scene.before
    holders = {one.site for one in run.live() if one.key.day >= min(last.days)}
    theirs = {one.key for one in run.live(run.silent) if one.key.day >= min(last.days)}
    repeats = holders == {run.silent} and last.again and not theirs.isdisjoint(last.keys)
    return repeats and last.supersede and last.attempt is None


def _joins_a_step_of_a_silent_site(scene: Scene) -> bool:
    last = scene.history[-1]
    alone = any(is_behind_the_cut(scene.before, (key.member, key.day)) for key in last.keys)
    return alone and last.kind in ("ingest", "step") and last.attempt is None and not last.supersede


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
        "a receipt names another attempt",
        _supersede_looks_like_a_job_that_moved,
        "ingest site=orca; cut site=orca; ingest days=2 site=lynx supersede again",
    ),
    Case(
        "an upload with no number raises the attempt of a step that only a silent site has",
        "a receipt names another attempt",
        _joins_a_step_of_a_silent_site,
        "ingest days=1 site=orca; ingest days=3 site=orca; ingest days=2 site=lynx attempt=2;"
        "cut site=orca; ingest days=3 site=lynx again",
    ),
]


def name_of(scene: Scene) -> str | None:
    for case in CASES:
        if scene.found.rule.startswith(case.rule) and case.fits(scene):
            return case.name
    return None
