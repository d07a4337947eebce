"""The manual's rules for every call but an upload. It imports nothing of the product."""

from collections import Counter

from checks.histories.calls import DAYS, Call, Key
from checks.histories.model import Held, Refused, Run, Unspecified
from checks.histories.uploading import agree, restart

NOTHING = "nothing to do"  # The lake may say so with any refusal.


def withdraw(run: Run, call: Call) -> None:
    named = _named(run, call)
    _need_every_site(run)
    _need_a_field(run, named)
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
    if any(_needs_closed_bytes(run, one) for one in named) and run.either():
        raise Refused("Unavailable")  # unless a step's checksum tells
    chosen = {(one.key, one.version) for one in live if one.key in rivals}
    plain = {one.key.step for one in live} - {key.step for key, _ in chosen}
    alone = {day for _, day in plain} - {key.day for key, _ in chosen}
    if alone or (plain and run.reads("a step is one member's")) or (not live and run.either()):
        raise Refused("BadRequest")
    kept = [one for one in run.held if one.state in ("live", "withdrawn")]
    rivalled = {
        a.key.step for a in named for b in kept if a.key == b.key and a.version != b.version
    }
    hidden = [one for one in named if one.state == "withdrawn" and one.key.step not in rivalled]
    lasting = {one.key.day for one in hidden if one.least > run.now and not one.doubtful}
    if lasting - {day for _, day in rivalled} or (hidden and run.either()):
        raise Refused("BadRequest")  # A withdrawn step is named too, unless it has expired.
    holders = Counter(one.key for one in run.live())
    chosen |= {(one.key, one.version) for one in live if holders[one.key] == 1}
    for one in named:
        if one.state != "live":  # A repeat may free these.
            one.least = min(one.least, run.now + 1)
    return [one for one in run.live() if (one.key, one.version) in chosen]


def _needs_closed_bytes(run: Run, own: Held) -> bool:
    """Whether its only possible rival is at the closed site. One upload makes no rival."""
    if run.versions(run.serving)[own.key] - {own.version}:
        return False
    kept = [one for one in run.held if one.key == own.key and one.state in ("live", "withdrawn")]
    uploads = sum(one.key == own.key and one.version is not None for one in run.claims)
    return uploads > 1 and own in kept and any(one.site == run.closed for one in kept)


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
    _need_every_site(run)
    _need_a_field(run, _named(run, call))
    back = [one for key in call.keys for one in _coming_back(run, key, call.site)]
    rest = run.live()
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


def _coming_back(run: Run, key: Key, site: str | None) -> list[Held]:
    withdrawn = [one for one in run.held if one.key == key and one.state == "withdrawn"]
    readable = run.versions()[key]
    has_rivals = len(readable | {one.version for one in withdrawn}) > 1
    if (site or has_rivals) and len(withdrawn) > 1 and any(_is_unsure(run, w) for w in withdrawn):
        raise Unspecified("a choice among versions that may have expired")
    if site:
        chosen = {one.version for one in withdrawn if one.site == site}
        step = [o for o in run.held if o.key.day == key.day and o.state in ("live", "withdrawn")]
        if chosen and len({(o.key, o.version) for o in step}) > len({o.key for o in step}):
            has_rivals = has_rivals or run.reads("a version is of a whole step")
        if chosen and not has_rivals and any(one.site != site for one in withdrawn):
            origins = {
                one.origin or one.batch for one in withdrawn
            }  # Each side of a cut has its own.
            if len(origins) == 1 or (len(withdrawn) > 2 and run.reads("a copy is of that site's")):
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
    others = [one for one in others if one.site != run.closed]
    going = [
        (one, [other for other in others if (other.key, other.version) == (one.key, one.version)])
        for one in named
        if one.state == "live"
    ]
    if not all(copies for _, copies in going):
        raise Refused("Unavailable" if run.silent else "Conflict")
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
    if all(one.most >= call.expires for one in live) and run.either():
        if any(one.least < call.expires for one in live):  # The lake says that they last.
            for one in live:
                one.least = max(one.least, call.expires)
        raise Refused(NOTHING)
    for one in live:
        run.keep(one, call.expires)
    if run.silent and not call.site:
        raise Refused("Unavailable")
    readable = run.readable()
    gone = [one for one in named if one.state != "live" and one.least <= run.now]
    if any(one.key not in readable or call.site for one in gone) and run.either():
        raise Refused(NOTHING)


def copy(run: Run, call: Call) -> None:
    assert call.site
    _need_every_site(run)
    named = [one for one in run.live(run.serving) if one.key in call.keys]
    sources = {one.key: one for one in named if one.site != call.site}
    if not sources and run.either():
        raise Refused(NOTHING)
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
            here[key] = Held(call.site, key, source.version, source.rank, 0, 0, run.calls)
            here[key].is_numbered, here[key].saved_as = source.is_numbered, source.saved_as
            here[key].origin = source.origin or source.batch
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
    schedule = "irregular" if call.irregular else "daily" if call.days == DAYS else "dated"
    for key in call.keys:
        run.declared[key] = schedule if key[:2] in stored else "unknown"


def wait(run: Run, call: Call) -> None:
    """It is also long enough for waiting parts to be given up."""
    if run.silent:
        raise Unspecified("which fields a silent site has let expire")
    run.now += 1
    run.parts = []
    run.expire_what_is_due()


def cut(run: Run, call: Call) -> None:
    if run.silent:
        raise Unspecified("a second silent site")
    run.silent, run.held_at_cut = call.site, len(run.held)
    uploads = [claim for claim in run.claims if claim.kind != "restart"]
    if uploads and all(one.site != call.site for one in run.held) and run.either():
        for claim in uploads:  # A site that has had none of the run need not have heard of them.
            claim.known_at = run.side_of(None)
    fresh = {(one.key, one.version): one.site for one in run.held if one.batch == run.calls - 1}
    spreading = [c for c in uploads if c.kind == "numbered" and (c.key, c.version) in fresh]
    if spreading and run.either():  # Other sites hear of new steps within a few seconds.
        for claim in spreading:
            claim.known_at = run.side_of(next(iter(fresh.values())))


def heal(run: Run, call: Call) -> None:
    run.silent = None
    agree(run)


def forecast(run: Run, call: Call) -> None:
    run.is_forecast = True


def _named(run: Run, call: Call) -> list[Held]:
    keys = set(call.keys)
    return [one for one in run.held if one.key in keys and call.site in (None, one.site)]


def _need_every_site(run: Run) -> None:
    if run.silent:
        raise Refused("Unavailable")


def _need_a_field(run: Run, named: list[Held]) -> None:
    anywhere = [one for one in run.held if one.key in {each.key for each in named}]
    if named and all(one.state == "expired" and one.was != "released" for one in anywhere):
        raise Refused("NotFound")
    there = [one for one in named if one.state in ("live", "withdrawn")]
    if all(_is_unsure(run, one) for one in there) and run.either():
        raise Refused(NOTHING)


def _is_unsure(run: Run, one: Held) -> bool:
    return one.doubtful or one.least <= run.now


_CALLS = restart, withdraw, reinstate, release, extend, copy, declare, wait, cut, heal, forecast
RULES = {rule.__name__: rule for rule in _CALLS}
