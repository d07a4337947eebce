"""The manual's rules for uploads. It imports nothing of the product.

The numbers are those of the rules under "Attempts" in docs/simulations.md.
"""

from checks.histories.calls import DAYS, Call, Key
from checks.histories.model import Held, Job, Part, Refused, Run, Unspecified

Versions = dict[Key, int]
Step = tuple[int, int]  # member and day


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

    claim, first = call.attempt, 0
    if claim is None and call.supersede:
        claim = _restart(run, call, versions, changed, job)
        if claim != job.opened and not changed and _only_goes_further(run, call):
            first = min(key.day for key in versions if key not in readable)
    own = {member: _attempt_of(run, job, member) if claim is None else claim for member, _ in steps}
    overtaken = [step for step in steps if run.attempts.get(step, 0) > own[step[0]]]
    if overtaken:  # 2 and 5
        repeats = all(
            readable.get(key) == versions[key] for key in versions if _step(key) in overtaken
        )
        if not (repeats and run.either()):
            raise Refused("Conflict")
    taken = [step for step in steps if claim is not None and run.attempts.get(step, 0) < claim]
    taken = [step for step in taken if step[1] >= first]
    if not call.replace and any(_step(key) not in taken for key in changed):
        raise Refused("Conflict")
    if call.kind == "step":
        _refuse_additions(run, call, [key for key in versions if _step(key) not in taken])

    if claim is not None:
        if call.supersede:  # 3
            first = first or _first_day(run, call, versions)
            later = [(member, day) for member in own for day in DAYS if day >= first]
            taken += [step for step in later if run.attempts.get(step, 0) < claim]
        for step in set(taken):
            _take(run, call, step, claim, versions)
    for step in steps:  # 4
        if not _has_fields(run, step):
            run.attempts[step] = max(run.attempts.get(step, 0), own[step[0]])
    if call.attempt is None and claim is not None and claim != job.opened:
        job.earlier, job.sent, job.opened = job.earlier | job.sent, set(), claim
        for one in run.held:
            one.sent_by.discard(call.job or 0)
    _store(run, call, versions)

    run.attempt = max(run.attempts.get(step, 0) for step in steps)
    for member, attempt in own.items():
        job.attempts[member] = max(attempt, job.attempts.get(member, 0))
    if call.attempt is not None:
        job.named = max(call.attempt, job.named or 0)
    job.sent |= set(versions.items())
    job.last_day = max(call.days)


def _step(key: Key) -> Step:
    return key.member, key.day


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
    highest = max(job.named or 0, job.opened or 0)
    if highest and highest != own and run.reads("a job's attempt holds for its other members"):
        return max(highest, own or 0)
    if own is not None:
        return own
    return _current(run, [member], "a member joins the attempt of the whole run")


def _current(run: Run, members: list[int], reading: str) -> int:
    of_run = max(run.attempts.values(), default=0)
    own = max((n for (member, _), n in run.attempts.items() if member in members), default=0)
    return of_run if own != of_run and run.reads(reading) else own


def _restart(run: Run, call: Call, versions: Versions, changed: set[Key], job: Job) -> int | None:
    """The attempt that `supersede` without a number is in, if any: rules 6 and 7."""
    readable = run.readable()
    joined = job.opened
    if (job.named or 0) > (joined or 0) and run.reads("supersede stays in a named attempt"):
        joined = job.named
    if joined is not None:
        if call.kind == "step":
            anew = call.days[0] < job.last_day or (call.days[0] == job.last_day and run.either())
        else:
            anew = any((key, readable[key]) in job.sent for key in changed)
            resent = any(versions.get(key, old) != old for key, old in job.sent | job.earlier)
            anew = anew or (resent and run.either())  # a field that is hidden, or from before
        if not anew:
            return joined
    if not changed:
        new = [key for key in versions if key not in readable]
        steps, days = {_step(key) for key in readable}, {key.day for key in readable}
        hidden = {one.key for one in run.held}
        may_add = call.kind == "ingest" or not new  # `lake.step` may take it for a restart.
        ends = [max((k for k in readable if k[:2] == key[:2]), default=key) for key in new]
        may_add &= all(end <= key or end in versions for key, end in zip(new, ends, strict=True))
        if may_add and all(_step(key) in steps and key not in hidden for key in new):
            return None
        if not any(key.member in call.members for key in readable) and run.either():
            return None  # These members begin, as a run does.
        days |= {one.key.day for one in run.held if one.state == "withdrawn"}
        if all(key.day in days for key in new) and run.either():
            return None  # Is another member, or a withdrawn field, a variable that is added?
    current = _current(run, [*call.members], "the next attempt is that of the whole run")
    return max(current, joined or 0) + 1


def _only_goes_further(run: Run, call: Call) -> bool:
    readable = run.readable()
    last = max((key.day for key in readable if key.member in call.members), default=0)
    new = [key.day for key in call.keys if key not in readable]
    return 0 < last < min(new, default=0)


def _first_day(run: Run, call: Call, versions: Versions) -> int:
    readable = run.readable()

    def is_constant(key: Key) -> bool:
        others = [one.key for one in run.live()] + list(versions)
        alone = all(other.day == key.day for other in others if other[:2] == key[:2])
        return alone and readable.get(key) == versions[key]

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
        spared = call.attempt is None and call.job in one.sent_by  # 7
        if unchanged or (spared and one.state == "live" and one.key not in versions):
            run.retaken.add(one.key)
            one.attempt, one.doubtful = attempt, unchanged and one.site != call.site
            if unchanged and one.site == call.site:
                one.least = min(one.least, call.expires)  # It may be saved anew.
        else:
            one.state = "superseded"


def _store(run: Run, call: Call, versions: Versions) -> None:
    assert call.site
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
        if call.supersede and call.job and not run.jobs[call.job].opened:
            mine.sent_by.add(call.job)
        mine.most = max([mine.most, *(one.most for one in old)])
        run.keep(mine, max([call.expires, *(one.least for one in old)]))
        if old:
            _keep_the_rest(run, mine, call.expires)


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


def _add_part(run: Run, call: Call, versions: Versions) -> None:
    """Rule 8, and "Parts" in docs/ingest.md."""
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
