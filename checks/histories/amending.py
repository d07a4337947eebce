"""The manual's rules for every call but an upload. It imports nothing of the product."""

from checks.histories.calls import Call
from checks.histories.model import Held, Refused, Run, Unspecified

NOTHING = "nothing to do"  # The lake may say so with any refusal.


def withdraw(run: Run, call: Call) -> None:
    named = _named(run, call)
    _need_every_site(run, call)
    if not any(one.state == "live" for one in named) and run.either():
        raise Refused(NOTHING)
    for one in named:
        if one.state == "live":
            one.state = "withdrawn"
    if call.free:
        for site, day in {(one.site, one.key.day) for one in named}:
            step = [one for one in run.held if (one.site, one.key.day) == (site, day)]
            _free(run, step, named)


def _free(run: Run, step: list[Held], named: list[Held]) -> None:
    """Members of one time that were saved apart may count as one step or as several."""
    left = {one.batch for one in step if one.state == "live"}
    members = {one.key.member for one in step if one.state == "live"}
    for one in step:
        is_kept = one.state == "withdrawn" and one.key.member in members
        if one.state != "expired" and one.batch not in left and not is_kept:
            one.before_free = one.before_free or (one.least, one.most)
            one.least = min(one.least, run.now + 1)
            if not left and one in named and one.state == "withdrawn":
                one.most = min(one.most, run.now + 1)


def reinstate(run: Run, call: Call) -> None:
    back = [one for one in _named(run, call) if one.state == "withdrawn"]
    _need_every_site(run, call)
    if all(one.doubtful or one.least <= run.now for one in back) and run.either():
        raise Refused(NOTHING)
    rest = run.live()
    for one in back:
        one.state = "live"
        one.doubtful |= one.least <= run.now
        least, most = one.before_free or (one.least, one.most)
        one.before_free, one.most = None, max(most, one.most)
        step = [
            other.least
            for other in rest
            if (other.site, other.key.member, other.key.day)
            == (one.site, one.key.member, one.key.day)
        ]
        run.keep(one, max([least, *step]))


def extend(run: Run, call: Call) -> None:
    named = [one for one in _named(run, call) if one.site != run.silent]
    live = [one for one in named if one.state == "live"]
    if all(one.most >= call.expires for one in live) and run.either():
        if any(one.least < call.expires for one in live):  # The lake says that they last.
            for one in live:
                one.least = max(one.least, call.expires)
        raise Refused(NOTHING)
    for one in live:
        run.keep(one, call.expires)
    if run.silent and not call.site and (run.has_had_the_run(run.silent) or run.either()):
        raise Refused("Unavailable")
    readable = run.readable()
    gone = [one for one in named if one.state != "live" and one.least <= run.now]
    if any(one.key not in readable or call.site for one in gone) and run.either():
        raise Refused(NOTHING)


def copy(run: Run, call: Call) -> None:
    assert call.site
    if run.silent:
        raise Refused("Unavailable")
    named = [one for one in run.live() if one.key in call.keys]
    sources = {one.key: one for one in named if one.site != call.site}
    if not sources and run.either():
        raise Refused(NOTHING)
    here = {one.key: one for one in run.live(call.site)}
    for key, source in sources.items():
        if key not in here:
            for one in run.held:
                if (one.site, one.key, one.state) == (call.site, key, "withdrawn"):
                    one.state = "superseded"
            here[key] = Held(call.site, key, source.version, source.attempt, 0, 0, run.calls)
            run.held.append(here[key])
    for key in {one.key for one in named}:
        least = here[key].least
        run.keep(here[key], call.expires)
        if key not in sources:
            here[key].least = least


def declare(run: Run, call: Call) -> None:
    stored = {one.key[:2] for one in run.live() if one.site != run.silent}
    if not any(key[:2] in stored for key in call.keys) and run.either():
        raise Refused(NOTHING)
    for key in call.keys:
        schedule = "irregular" if call.irregular else "daily"
        run.declared[key] = schedule if key[:2] in stored else "unknown"


def wait(run: Run, call: Call) -> None:
    """It is also long enough for waiting parts to be given up."""
    if run.silent:
        raise Unspecified("which fields a silent site has let expire")
    run.now += 1
    run.parts = []
    for one in run.held:
        if one.most <= run.now:
            one.expire()


def cut(run: Run, call: Call) -> None:
    if run.silent:
        raise Unspecified("a second silent site")
    run.silent = call.site


def heal(run: Run, call: Call) -> None:
    run.silent = None


def _named(run: Run, call: Call) -> list[Held]:
    keys = set(call.keys)
    return [one for one in run.held if one.key in keys and call.site in (None, one.site)]


def _need_every_site(run: Run, call: Call) -> None:
    if not run.silent:
        return
    if call.site is None and (run.has_had_the_run(run.silent) or run.either()):
        raise Refused("Unavailable")
    if call.kind == "reinstate" and run.has_had_the_run(run.silent) and run.either():
        raise Refused("Unavailable")  # The silent site may have a later version.


RULES = {
    rule.__name__: rule for rule in (withdraw, reinstate, extend, copy, declare, wait, cut, heal)
}
