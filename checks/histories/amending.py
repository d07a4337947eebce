"""The manual's rules for every call but an upload. It imports nothing of the product."""

from collections import Counter

from checks.histories.calls import DAYS, SITES, Call, Key
from checks.histories.model import THERE, Held, Refused, Run, Unspecified
from checks.histories.spreading import cut, heal
from checks.histories.uploading import restart


def withdraw(run: Run, call: Call) -> None:
    named = _named(run, call)
    _need_every_site(run, call)
    _need_a_field(run, named, is_enough=call.free and not call.site)
    if call.site:
        named = _choose_rivals(run, named)
    for one in named:
        if one.state == "live":
            one.state, one.withdrawn_by, one.owed = "withdrawn", run.calls, 0
    if call.free:
        for site, day in {(one.site, one.key.day) for one in named}:
            step = [one for one in run.held if (one.site, one.key.day) == (site, day)]
            _free(run, step, named)


def _choose_rivals(run: Run, named: list[Held]) -> list[Held]:
    """One site's versions with their copies, but not those on which several sites agree."""
    rivals, live = run.rivals(), [one for one in named if one.state == "live"]
    chosen = {(one.key, one.version) for one in live if one.key in rivals}
    kept = [one for one in run.held if one.state in THERE]
    unsure = [one for one in kept if one.state == "withdrawn" and _is_unsure(run, one)]
    if unsure and run.either():  # They may have expired.
        kept = [one for one in kept if one not in unsure]
    own = [one for one in named if one in kept]
    rivalled = {
        one.key.day
        for one in own
        for other in kept
        if one.key == other.key and one.version != other.version
        if other.state in ("live", one.state)
    }
    if {one.key.day for one in own} - rivalled:
        raise Refused("BadRequest")
    holders = Counter(one.key for one in run.live())
    chosen |= {(one.key, one.version) for one in live if holders[one.key] == 1}
    for one in named:
        if one.state != "live":  # A repeat may free these.
            one.least = min(one.least, run.now + 1)
    return [one for one in run.live() if (one.key, one.version) in chosen]


def _free(run: Run, step: list[Held], named: list[Held]) -> None:
    """Members of one time that were saved apart may count as one step or as several."""
    left = {one.batch for one in step if one.state == "live"}
    members = {one.key.member for one in step if one.state == "live"}
    readable = {key.step for key in run.readable()}
    is_spared = any(
        one.state == "withdrawn" and one not in named and one.key.step in readable
        for one in run.held
        if one.key.day == step[0].key.day
    )
    for one in step:
        is_kept = one.state == "withdrawn" and one.key.member in members
        is_kept |= one.state == "withdrawn" and one not in named and one.key.step in readable
        if one.state != "expired" and one.batch not in left and not is_kept:
            one.before_free = one.before_free or (one.least, one.most)
            one.least = min(one.least, run.now + 1)
            if not left and not is_spared and one in named and one.state == "withdrawn":
                one.most = min(one.most, run.now + 1)


def reinstate(run: Run, call: Call) -> None:
    _need_every_site(run, call)
    _need_a_field(run, _named(run, call))
    back = [one for key in call.keys for one in _coming_back(run, key, call)]
    rest = run.live()
    back = _unmixed(rest, back)
    for one in back:
        one.state = "live"
        one.may_have_expired = one.least <= run.now
        one.doubtful |= one.may_have_expired
        least, most = one.before_free or (one.least, one.most)
        one.before_free, one.most = None, max(most, one.most)
        step = [
            other.least
            for other in rest
            if (other.site, other.key.member, other.key.day)
            == (one.site, one.key.member, one.key.day)
        ]
        run.keep(one, max([least, *step]))
    for key in {one.key for one in back}:
        _keep_with_other_sites(run, [one for one in back if one.key == key], rest)


def _unmixed(readable: list[Held], withdrawn: list[Held]) -> list[Held]:
    """The higher attempt's fields come back first."""
    back: list[Held] = []
    for one in sorted(withdrawn, key=lambda one: -one.rank):
        if not any(one.mixes(other) or other.mixes(one) for other in readable + back):
            back.append(one)
    return back


def _keep_with_other_sites(run: Run, copies: list[Held], readable: list[Held]) -> None:
    for other in (one for one in readable if one.key.step == copies[0].key.step):
        is_longer = all(one.most < other.least for one in copies) or len(copies) == 1
        for one in copies:
            least = max(one.least, other.least) if is_longer else one.least
            run.keep(one, other.most)
            one.least, one.owed = least, max(one.owed, other.least)


def _coming_back(run: Run, key: Key, call: Call) -> list[Held]:
    site = call.site
    withdrawn = [one for one in run.held if one.key == key and one.state == "withdrawn"]
    readable = run.versions()[key]
    has_rivals = len(readable | {one.version for one in withdrawn}) > 1
    if (site or has_rivals) and len(withdrawn) > 1 and any(_is_unsure(run, w) for w in withdrawn):
        raise Unspecified("a choice among versions that may have expired")
    if site:
        chosen = {one.version for one in withdrawn if one.site == site}
        keys = {each for each in call.keys if each.day == key.day}
        step = [one for one in run.held if one.key in keys and one.state in THERE]
        here = (one for one in step if one.site == site)
        has_rivals = any(a.key == b.key and a.version != b.version for a in here for b in step)
        if chosen and not has_rivals and any(one.site != site for one in withdrawn):
            if len({one.origin or one.batch for one in withdrawn}) == 1:  # not saved separately
                raise Refused("BadRequest")
            own = {one.origin or one.batch for one in withdrawn if one.site == site}
            withdrawn = [one for one in withdrawn if (one.origin or one.batch) in own]
    else:
        last = max((one.withdrawn_by for one in withdrawn), default=0)
        chosen = {one.version for one in withdrawn if one.withdrawn_by == last}
    if readable - chosen:
        return []
    if len(chosen) > 1:
        raise Refused("Conflict")
    return [one for one in withdrawn if one.version in chosen]


def release(run: Run, call: Call) -> None:
    named = _named(run, call)
    _need_a_field(run, named)
    others = [one for one in run.live(run.side_of(call.site)) if one.site != call.site]
    others = [one for one in others if one.site not in run.closed]
    going = [
        (one, [other for other in others if (other.key, other.version) == (one.key, one.version)])
        for one in named
        if one.state == "live"
    ]
    if not all(copies for _, copies in going):
        raise Refused("Unavailable" if run.side_of(call.site) != SITES else "Conflict")
    for one, copies in going:
        for other in copies:
            least = other.least
            run.keep(other, one.most)
            other.least = max(least, one.least) if len(copies) == 1 else least
            other.owed = max(other.owed, one.owed, one.least)
    for one, _ in going:
        one.state = "released"
        for other in run.held:  # A step with no field left expires at once.
            is_gone = other.state in ("released", "superseded")
            if is_gone and (other.site, other.key.day) == (one.site, one.key.day):
                other.least = run.now


def extend(run: Run, call: Call) -> None:
    named = [one for one in _named(run, call) if one.site in run.side_of(call.site)]
    live = [one for one in named if one.state == "live"]
    is_partial = not call.site and run.side_of(None) != SITES
    if not live:
        raise Refused("Unavailable" if is_partial else "Incomplete" if named else "NotFound")
    may_last = all(one.most > call.expires for one in live)
    if may_last and (all(one.least > call.expires for one in live) or run.either()):
        for one in live:  # The lake says that they last.
            one.least = max(one.least, call.expires)
        raise Refused("Unavailable" if is_partial else "Conflict")
    for one in live:
        least = one.least
        run.keep(one, call.expires)
        if is_partial and one.site in run.closed:  # It may or may not count.
            one.least = least
    if is_partial:
        raise Refused("Unavailable")
    days = set() if call.days == DAYS else set(call.days) - {one.key.day for one in live}
    steps = [[one for one in named if one.key.day == day] for day in days]
    gone = [step for step in steps if step and all(one.least <= run.now for one in step)]
    if any(all(one.state == "expired" for one in step) for step in gone) or (gone and run.either()):
        raise Refused("Incomplete")


def copy(run: Run, call: Call) -> None:
    assert call.site
    _need_every_site(run, call)
    named = [one for one in run.live(run.serving) if one.key in call.keys]
    sources = {one.key: one for one in named if one.site != call.site}
    if all(one.site == call.site for one in run.live() if one.key in call.keys):
        raise Refused("NotFound")
    here = {one.key: one for one in run.live([call.site])}
    surely, maybe = run.mixed()
    if sources and surely >= sources.keys():
        raise Refused("Conflict")
    if maybe.intersection(call.keys):
        raise Unspecified("how far a copy gets among mixed steps")
    if rivals := run.rivals() & sources.keys():
        if not rivals & here.keys() or sources.keys() - rivals or sources.keys() - here.keys():
            raise Unspecified("how far a copy gets among rival versions")
        raise Refused("Conflict")
    for key, source in sources.items():
        if key not in here:
            for one in run.held:
                if (one.site, one.key, one.state) == (call.site, key, "withdrawn"):
                    one.state = "superseded"
            here[key] = source.copy_to(call.site, run.calls)
            run.add_writer(call.site)
            run.held.append(here[key])
    for key in {one.key for one in named}:
        least = here[key].least
        run.keep(here[key], call.expires)
        if key not in sources:
            here[key].least = least


def declare(run: Run, call: Call) -> None:
    side = run.side_of(None)
    stored = {one.key[:2] for one in run.live(side)}
    saved = {one.key[:2] for one in run.held if one.site in side}
    if saved.isdisjoint(key[:2] for key in call.keys):
        raise Refused("NotFound" if side == SITES else "Unavailable")
    schedule = "irregular" if call.irregular else "daily" if call.days == DAYS else "dated"
    for key in call.keys:
        run.declared[key] = schedule if key[:2] in stored else "unknown"


def wait(run: Run, call: Call) -> None:
    """It is also long enough for waiting parts to be given up."""
    run.now += 1
    run.parts = []
    run.expire_what_is_due()


def forecast(run: Run, call: Call) -> None:
    run.is_forecast = True


def _named(run: Run, call: Call) -> list[Held]:
    keys = set(call.keys)
    return [one for one in run.held if one.key in keys and call.site in (None, one.site)]


def _need_every_site(run: Run, call: Call) -> None:
    if run.side_of(call.site) != SITES:
        raise Refused("Unavailable")


def _need_a_field(run: Run, named: list[Held], *, is_enough: bool = True) -> None:
    """`is_enough` says whether a superseded or released field will do."""
    if is_enough and any("released" in (one.state, one.was) for one in named):
        return
    kept = [one for one in named if one.state in THERE or (is_enough and one.state != "expired")]
    if all(_is_unsure(run, one) for one in kept) and (not kept or run.either()):
        raise Refused("NotFound")


def _is_unsure(run: Run, one: Held) -> bool:
    return one.doubtful or one.least <= run.now


_CALLS = restart, withdraw, reinstate, release, extend, copy, declare, wait, cut, heal, forecast
RULES = {rule.__name__: rule for rule in _CALLS}
