"""The manual's rules for uploads. It imports nothing of the product.

The numbers are those of the rules under "Attempts" in docs/simulations.md.
"""

from typing import NamedTuple

from checks.histories.calls import DAYS, Call, Key
from checks.histories.model import Held, Job, Part, Refused, Run, Unspecified

Versions = dict[Key, int]
Step = tuple[int, int]  # member and day


class Claim(NamedTuple):
    """An attempt that a call takes for a member."""

    attempt: int
    further_from: int = 0  # the first day, if it takes only steps that follow the member's last
    gives_up: bool = False  # what its job had sent, since that starts again


def upload(run: Run, call: Call, versions: Versions) -> None:
    if call.kind == "part":
        return _add_part(run, call, versions)
    for part in [part for part in run.parts if part.call.days[0] in call.days]:
        same = set(part.call.members) & set(call.members)
        if same and (part.call.attempt or 0) > (call.attempt or 0) and run.either():
            raise Refused("Conflict")  # The higher attempt has begun that step.
    job = run.jobs.setdefault(call.job, Job()) if call.job else Job()
    higher = call.attempt and call.job and call.attempt > (job.named or 0)
    if higher and run.reads("a refused call names its attempt"):
        job.named = call.attempt
    _save(run, call, versions, job)
    for part in [*run.parts]:
        held = (run.attempts.get(_step(key), 0) for key in part.versions)
        if max(held) > (part.call.attempt or 0) and run.either():
            run.parts.remove(part)  # It can never be saved.


def _save(run: Run, call: Call, versions: Versions, job: Job) -> None:
    readable = run.readable()
    changed = {key for key, version in versions.items() if readable.get(key, version) != version}
    steps = sorted({(key.member, key.day) for key in versions})
    _mind_the_silent_site(run, call, versions, changed)

    members = sorted({member for member, _ in steps})
    claims = dict.fromkeys(members, Claim(call.attempt)) if call.attempt is not None else {}
    if call.attempt is None and call.supersede:
        claims = _claims_without_a_number(run, call, versions, changed, job)
    claimed = [s for s in steps if s[0] in claims and s[1] >= claims[s[0]].further_from]
    own = {s: claims[s[0]].attempt if s in claimed else _attempt_of(run, job, s[0]) for s in steps}
    overtaken = [step for step in steps if run.attempts.get(step, 0) > own[step]]
    if overtaken:  # 2 and 5
        repeats = all(
            readable.get(key) == versions[key] for key in versions if _step(key) in overtaken
        )
        if not (repeats and run.either()):
            raise Refused("Conflict")
    taken = [step for step in claimed if run.attempts.get(step, 0) < own[step]]
    joining = [step for step in steps if step not in claimed and not _has_fields(run, step)]
    unheard = [step for step in steps if step not in claimed and is_behind_the_cut(run, step)]
    _mind_earlier_attempts(run, {step: own[step] for step in joining + unheard})
    if not call.replace and any(_step(key) not in taken for key in changed):
        raise Refused("Conflict")
    if call.kind == "step":
        _refuse_additions(run, call, [key for key in versions if _step(key) not in taken])

    if claims and call.supersede:  # 3
        first = _first_day(run, call, versions)
        taken = [
            (m, day) for m in claims for day in DAYS if day >= (claims[m].further_from or first)
        ]
    if any(claim.gives_up for claim in claims.values()):
        for one in run.held:
            one.sent_by.discard(call.job or 0)
    for step in taken:
        if run.attempts.get(step, 0) < claims[step[0]].attempt:
            _take(run, call, step, claims[step[0]].attempt, versions)
    for step in joining:  # 4
        run.attempts[step] = max(run.attempts.get(step, 0), own[step])
    _store(run, call, versions)
    if call.supersede and call.attempt is None and call.job and call.kind == "ingest":  # 8
        for one in (one for one in run.live(call.site) if one.key in versions):
            one.sent_by.discard(call.job)
            one.sent_by.update([call.job] * (_step(one.key) not in taken))

    run.attempt = max(run.attempts.get(step, 0) for step in steps)
    for (member, _), attempt in own.items():
        job.attempts[member] = max(attempt, job.attempts.get(member, 0))
    if call.attempt is not None:
        job.named = max(call.attempt, job.named or 0)
        if call.attempt in job.opened.values():
            job.opened |= {m: max(call.attempt, job.opened.get(m, 0)) for m in members}
    for member, claim in claims.items() if call.attempt is None else ():
        job.opened[member], at = claim.attempt, (member, claim.attempt)
        job.last_days[at] = max(*call.days, job.last_days.get(at, 0))
        if not claim.further_from:
            job.restarts.add(at)


def _step(key: Key) -> Step:
    return key.member, key.day


def is_behind_the_cut(run: Run, step: Step) -> bool:
    there = (one for one in run.held if one.state in ("live", "withdrawn"))
    return {one.site for one in there if _step(one.key) == step} == {run.silent}


def _has_fields(run: Run, step: Step) -> bool:
    there = [
        one for one in run.held if _step(one.key) == step and one.state in ("live", "withdrawn")
    ]
    if there and all(one.state != "live" and one.least <= run.now for one in there):
        return run.either()
    return bool(there)


def _attempt_of(run: Run, job: Job, member: int) -> int:
    """Rule 5."""
    own = job.attempts.get(member)
    highest = max([job.named or 0, *job.opened.values()])
    if highest and highest != own and run.reads("a job's attempt holds for its other members"):
        return max(highest, own or 0)
    if own is not None:
        return own
    return _current(run, [member], "a member joins the attempt of the whole run")


def _current(run: Run, members: list[int], reading: str) -> int:
    of_run = max(run.attempts.values(), default=0)
    own = max((n for (member, _), n in run.attempts.items() if member in members), default=0)
    return of_run if own != of_run and run.reads(reading) else own


def _claims_without_a_number(
    run: Run, call: Call, versions: Versions, changed: set[Key], job: Job
) -> dict[int, Claim]:
    """Rules 6 to 8. Members are judged together if the job has opened the same for them."""
    first, claims = _first_day(run, call, versions), dict[int, Claim]()
    keys = [key for key in versions if key.day >= first]
    for opened in sorted({job.opened.get(key.member, 0) for key in keys}):
        own = {key: versions[key] for key in keys if job.opened.get(key.member, 0) == opened}
        earlier = opened or max(job.opened.values(), default=0)
        claims |= _judge(run, call, own, changed & own.keys(), job, earlier)
    return claims


def _judge(
    run: Run, call: Call, versions: Versions, changed: set[Key], job: Job, earlier: int
) -> dict[int, Claim]:
    readable, members = run.readable(), sorted({key.member for key in versions})
    new = [key for key in versions if readable.get(key) != versions[key]]
    is_replaced = any(run.attempts.get(_step(key), 0) > earlier for key in versions)

    def goes_back(keys: list[Key]) -> bool:
        return any(old[:2] == key[:2] and old >= key for key in keys for old in readable)

    anew = any(run.attempts[_step(key)] == earlier for key in changed)
    last = max(job.last_days.get((member, earlier), 0) for member in members)
    if call.kind == "step" and last:
        anew |= call.days[0] < last or (
            not is_replaced and (call.days[0] == last or goes_back(new))
        )
    anew |= is_replaced and all(  # 5: It has named those attempts itself.
        run.attempts.get(_step(key), 0) <= max(earlier, job.attempts.get(key.member, 0))
        for key in versions
    )
    joined = 0 if anew else earlier
    attempt = joined or max(run.attempts.values(), default=0) + 1
    sent = {one.key for one in run.live() if call.job in one.sent_by}
    gives_up = bool(earlier and not joined) or not sent.isdisjoint(changed)
    restart = dict.fromkeys(members, Claim(attempt, 0, gives_up))
    restarted = {member for member, own in job.restarts if own == joined}
    here = {one.key for one in run.live(call.site) if call.job in one.sent_by}
    repeated = {k for k in versions if k not in new and run.attempts.get(_step(k), 0) != joined}
    may_add = call.kind == "ingest" and repeated <= here and restarted.isdisjoint(members)
    may_add = may_add and not run.has_had_the_run(run.silent)
    if changed or (joined and ((restarted and not may_add) or is_replaced)):
        return restart
    if (
        joined
        and call.kind == "step"
        and {run.attempts.get(_step(k)) for k in versions} == {joined}
    ):
        return dict.fromkeys(members, Claim(attempt, call.days[0]))
    new = [key for key in new if not joined or run.attempts.get(_step(key)) != joined]
    absent = [key for key in new if _step(key) not in set(map(_step, readable))]
    behind = [k for k in absent if any(k.member == r.member and k.day < r.day for r in readable)]
    if goes_back(behind) or (absent and not readable):
        return restart
    if behind and not joined:
        raise Refused("Conflict")
    further = [key for key in absent if key not in behind]
    return {
        member: Claim(attempt, min(key.day for key in further if key.member == member), gives_up)
        for member in sorted({key.member for key in further})
    }


def _first_day(run: Run, call: Call, versions: Versions) -> int:
    readable = run.readable()

    def is_constant(key: Key) -> bool:
        others = [one.key for one in run.live()] + list(versions)
        alone = all(other.day == key.day for other in others if other[:2] == key[:2])
        is_last = all(other.day <= key.day for other in others)  # Rule 1 then takes its step.
        return alone and not is_last and readable.get(key) == versions[key]

    days = [key.day for key in versions if not is_constant(key)]
    if not days and any(
        one.key.day != call.days[0]
        for one in run.held
        if one.key[:2] in {key[:2] for key in versions}
    ):
        return call.days[0] if run.either() else DAYS[-1] + 1  # Its other times are hidden.
    return min(days, default=DAYS[-1] + 1)


def _take(run: Run, call: Call, step: Step, attempt: int, versions: Versions) -> None:
    """Rule 1."""
    run.attempts[step] = attempt
    for one in run.held:
        if _step(one.key) != step or one.state not in ("live", "withdrawn"):
            continue
        unchanged = one.state == "live" and versions.get(one.key) == one.version
        spared = call.attempt is None and call.job in one.sent_by  # 8
        if unchanged or (spared and one.state == "live" and one.key not in versions):
            run.retaken.add(one.key)
            one.sent_by &= {call.job}
            one.attempt, one.doubtful = attempt, unchanged and one.site != call.site
            if unchanged and one.site == call.site:
                one.least = min(one.least, call.expires)  # It may be saved anew.
        else:
            one.state = "superseded"


def _store(run: Run, call: Call, versions: Versions) -> None:
    assert call.site
    corrections = []
    for key, version in versions.items():
        same = [one for one in run.held if one.key == key and one.state in ("live", "withdrawn")]
        old = [one for one in same if one.state == "live" and one.version != version]
        mine = None
        for one in same:
            if one.version != version or (one.site, one.state) == (call.site, "withdrawn"):
                one.state = "superseded"
            elif one.site == call.site:
                mine = one
            elif one.state == "withdrawn":
                one.doubtful = True  # It was saved again, but is the key's last version.
        if mine is None:
            mine = Held(call.site, key, version, run.attempts[_step(key)], 0, 0, run.calls)
            run.held.append(mine)
        mine.most = max([mine.most, *(one.most for one in old)])
        run.keep(mine, max([call.expires, *(one.least for one in old)]))
        corrections += [mine] * bool(old)
    for one in corrections:  # only now, since what this call replaces is not kept with the rest
        _keep_the_rest(run, one, call.expires)


def _keep_the_rest(run: Run, correction: Held, expires: int) -> None:
    """After `replace` with a later expiry, whole steps last until then, at one site or another.

    A hidden field expires with the rest of what was saved with it.
    """
    step = [one for one in run.live() if _step(one.key) == _step(correction.key)]
    kept = {(one.batch, one.site, one.key.day) for one in step}
    for one in run.held:
        if (one.batch, one.site, one.key.day) in kept and one.state != "expired":
            one.most = max(one.most, correction.most)
    for one in step:
        if one.site == correction.site and sum(other.key == one.key for other in step) == 1:
            run.keep(one, expires)


def _refuse_additions(run: Run, call: Call, keys: list[Key]) -> None:
    """`lake.step` adds no field to a saved step."""
    readable = run.readable()
    added = [key for key in keys if key not in readable]
    once = {one.key for one in run.held}
    if any(
        _step(one.key) == _step(key) and key not in once
        for key in added
        for one in run.live(call.site)
    ):
        raise Refused("Conflict")
    here = {one.key for one in run.live(call.site)}
    saved = any(one.key.day == call.days[0] and one.state != "expired" for one in run.held)
    if saved and not here.issuperset(keys) and run.either():
        raise Refused("Conflict")  # The step is another member's, withdrawn, or at another site.


def _mind_the_silent_site(run: Run, call: Call, versions: Versions, changed: set[Key]) -> None:
    if not run.has_had_the_run(run.silent):
        return
    if call.replace:
        if changed or run.either():
            raise Refused("Unavailable")
    elif call.supersede and call.attempt is None and run.either():
        raise Refused("Unavailable")
    known = {one.key for one in run.live() if one.site != run.silent}
    for key in changed - known:
        if (call.attempt or 0) <= run.attempts[_step(key)]:
            raise Unspecified("other bytes for a key that only a silent site has")


def _mind_earlier_attempts(run: Run, joining: dict[Step, int]) -> None:
    """Rule 4: while a site of the run is silent, no step joins an attempt that began after it."""
    for (member, day), attempt in joining.items() if run.has_had_the_run(run.silent) else ():
        if run.attempts.get((member, day), 0) < attempt:
            days = [at for at in DAYS if run.attempts.get((member, at), 0) >= attempt]
            began_later = day < min(days, default=0)
            if began_later and any(_step(one.key) == (member, day) for one in run.live(run.silent)):
                raise Refused("Unavailable")
            if began_later and run.either():
                raise Refused("Unavailable")


def _add_part(run: Run, call: Call, versions: Versions) -> None:
    """Rule 9, and "Parts" in docs/ingest.md."""
    assert call.attempt is not None
    attempts = [run.attempts.get(_step(key), 0) for key in versions]
    if max(attempts) > call.attempt:
        raise Refused("Conflict")
    sent = [
        *versions,
        *(key for part in run.parts for key in part.versions if key.day in call.days),
    ]
    steps = {_step(key) for key in sent if run.attempts.get(_step(key)) == call.attempt}
    if any(_step(one.key) in steps for one in run.held):
        raise Unspecified("a part of a step that its attempt has saved")
    near = [part for part in run.parts if part.call.site == call.site]
    if any(part.call.days != call.days for part in near):
        raise Unspecified("parts of two times at once")
    near = [part for part in near if _have_in_common(part.call, call)]
    if any((part.call.attempt or 0) > call.attempt for part in run.parts) and run.either():
        raise Refused("Conflict")
    mates = [part for part in near if part.call.attempt == call.attempt]
    if len(mates) > 1 or any(
        part.call.part == call.part or part.versions.keys() & versions.keys() for part in mates
    ):
        raise Unspecified("parts that overlap")
    for part in near:
        if (part.call.attempt or 0) < call.attempt and run.either():
            run.parts.remove(part)
    if not mates:
        run.parts.append(Part(call, versions))
        run.pending = True
        return
    (mate,) = mates
    run.parts.remove(mate)
    expires = max(call.expires, mate.call.expires)
    whole = Call("part", days=call.days, site=call.site, attempt=call.attempt, expires=expires)
    _save(run, whole, mate.versions | versions, Job())


def _have_in_common(one: Call, other: Call) -> bool:
    return bool({*one.members} & {*other.members} or {*one.params} & {*other.params})
