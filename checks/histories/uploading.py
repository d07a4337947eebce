"""The manual's rules for uploads and restarts. It imports nothing of the product.

They are in docs/simulations.md, and docs/attempts.md.
"""

from checks.histories.calls import SITES, Call, Key
from checks.histories.model import THERE, Claim, Held, Part, Refused, Run, Step, Unspecified
from checks.histories.spreading import obey

Versions = dict[Key, int]


def upload(run: Run, call: Call, versions: Versions) -> None:
    (_add_part if call.kind == "part" else _save)(run, call, versions)


def restart(run: Run, call: Call) -> None:
    if not call.attempt:
        raise Unspecified("a restart as attempt 0")
    side = run.side_of(call.site)
    if not run.claims_at(call.site):
        raise Refused("Unavailable" if side != SITES else "NotFound")
    for one in run.live(side):
        if one.key in call.keys and one.rank > call.attempt and not one.is_numbered:
            raise Refused("Conflict")
    kept = (one for one in run.held if one.state in THERE and one.site in side and not one.doubtful)
    lasting = {one.key[:2] for one in kept if one.least > run.now and one.key not in call.keys}
    run.afresh = sorted({*run.afresh} | {key[:2] for key in call.keys} - lasting)
    for key in call.keys:
        own = {o.version for o in run.live(side) if o.key == key and o.rank >= call.attempt}
        run.claims.append(Claim(key, call.attempt, "restart", side, own, run.calls))
        obey(run, run.claims[-1], side)


class _Step:
    """What an upload brings for one step, beside what the sites that answer have."""

    def __init__(self, run: Run, call: Call, versions: Versions, step: Step) -> None:
        self.run, self.call, self.side = run, call, run.side_of(call.site)
        self.sent = {key: version for key, version in versions.items() if key.step == step}
        held = (one for one in run.held if one.key.step == step and one.site in self.side)
        self.there = [one for one in held if one.state in THERE]
        unsure = [one for one in self.there if one.state != "live" and one.least <= run.now]
        if unsure and run.either():
            self.there = [one for one in self.there if one not in unsure]
        self.live = [one for one in self.there if one.state == "live"]
        self.here = [one for one in self.live if one.site == call.site]
        self.claims = [claim for claim in run.claims_at(call.site) if claim.key.step == step]
        self.changed = [o for o in self.live if self.sent.get(o.key, o.version) != o.version]
        repeated = {one.key for one in self.live if one not in self.changed}
        own = {one.key for one in self.here if one not in self.changed}
        self.changed = [o for o in self.changed if not (o.key in own and self._may_repeat(o.key))]
        self.new = self.sent.keys() - repeated
        self.highest = max((claim.rank for claim in run.claims_at(call.site)), default=0)
        self.number = call.attempt
        self.is_taken = False

    def _may_repeat(self, key: Key) -> bool:
        """Whether the site's own bytes are a replay, though the key has a rival."""
        if self.call.replace:
            return False
        if self.call.attempt is None:
            return all(claim.kind != "restart" for claim in self.claims)
        return self.call.attempt == max((c.rank for c in self.claims if c.key == key), default=0)

    def judge(self) -> None:
        if self.number is not None:
            self._judge_number(self.number)
        elif self.new and not self.call.replace and any(c.kind == "restart" for c in self.claims):
            raise Refused("Conflict")
        if self.changed and not (self.is_taken or self.call.replace):
            raise Refused("Conflict")
        surely, maybe = self.run.mixed(self.side)
        copied = self.sent.keys() - self.new - {one.key for one in self.here}
        lower = {o.key for o in self.live if o.key in copied and (self.number or 0) < o.mixed_by}
        if lower & surely or (lower & maybe and self.run.either()):
            raise Refused("Conflict")
        is_saved = any(self.call.attempt in (None, one.attempt) for one in self.here)
        if self.call.kind == "step" and is_saved and self.new - {one.key for one in self.live}:
            raise Refused("Conflict")

    def needs_every_writer(self) -> bool:
        """By "Uploads behind a cut"."""
        others = {one.attempt for one in self.live} - {self.number, None}
        return bool(self.changed or (self.number is not None and self.new and others))

    def is_outranked(self) -> bool:
        numbered = (claim.rank for claim in self.claims if claim.kind != "unnumbered")
        return max(numbered, default=0) > (self.call.attempt or 0)

    def _judge_number(self, number: int) -> None:
        if self.is_outranked():
            if self.new or self.changed:
                raise Refused("Conflict")
            return
        if number < self.highest and not all(one.is_numbered for one in self.changed):
            raise Refused("Conflict")
        keys = self.new | {one.key for one in self.changed}
        if any(claim.key in keys and claim.rank > number for claim in self.claims):
            raise Refused("Conflict")
        own = {one.key for one in self.live if one.attempt == number}
        is_whole = all(one.key in self.sent or one.key in own for one in self.live)
        is_whole &= any(one.key in self.sent for one in self.there)
        senders = [one.rank for one in self.live if one.key in keys]  # of rivals too
        senders += [c.rank for c in self.claims for one in self.changed if c.key == one.key]
        self.is_taken = is_whole and number > max([0, *senders])
        self.is_taken &= number >= self.highest or all(one.is_numbered for one in self.live)
        others = {one.attempt for one in self.there if one.key not in self.new | own}
        if not self.is_taken and (self.changed or (self.new and others - {number, None})):
            if not self.call.replace:
                raise Refused("Conflict")
            self.number = None

    def store(self) -> list[Held]:
        """Returns the corrections."""
        corrections = []
        for key, version in self.sent.items():
            mine = self._place(key, version)
            old = [one for one in self.changed if one.key == key]
            mine.most = max([mine.most, *(one.most for one in old)])
            inherited = [] if self.is_taken else [max(one.least, one.owed) for one in old]
            self.run.keep(mine, max([self.call.expires, *inherited]))
            corrections += [mine] * bool(inherited)
        return corrections

    def _place(self, key: Key, version: int) -> Held:
        run, site = self.run, str(self.call.site)
        same = [one for one in self.live if (one.key, one.version) == (key, version)]
        withdrawn = [one for one in self.there if one.state == "withdrawn" and key in self.new]
        replaced = self.changed + withdrawn if self.call.replace or self.is_taken else []
        for one in self.changed + (run.held if key in self.new else []):
            if one.key == key and (one.state == "withdrawn" or one in self.changed):
                one.is_saved_again, one.is_taken_over = True, self.is_taken
                one.state = "superseded" if one.site in self.side else one.state
        mine = next((one for one in same if one.site == site), None)
        if not mine:
            mine = Held(site, key, version, 0, 0, 0, run.calls, edition=run.calls)
            mine.first = self.number or 0
            run.held.append(mine := same[-1].copy_to(site, run.calls) if same else mine)
            mine.is_named = self.call.named or any(o.is_named for o in replaced if o.key == key)
        if self.number is not None and (self.is_taken or not same):
            run.claims.append(Claim(key, self.number, "numbered", self.side, {version}))
            for one in (mine, *same):
                if one.rank <= self.number:
                    one.rank, one.is_numbered = self.number, True
        elif not same:
            own = (claim.rank for claim in self.claims if claim.key == key)
            mine.rank = max(0, self.highest - 0.5, *own)
            named = {c.rank for c in self.claims if c.key == key and c.kind != "unnumbered"}
            mine.is_numbered = self.highest in named
            run.claims.append(Claim(key, mine.rank, "unnumbered", self.side, {version}))
        return mine


def _steps(run: Run, call: Call, versions: Versions) -> list[_Step]:
    return [_Step(run, call, versions, step) for step in sorted({key.step for key in versions})]


def _save(run: Run, call: Call, versions: Versions) -> None:
    is_blind = run.misses_a_writer(call.site)
    if call.replace and is_blind:
        raise Refused("Unavailable")
    steps = _steps(run, call, versions)
    for step in steps:
        step.judge()
    if is_blind and any(step.needs_every_writer() for step in steps):
        raise Refused("Unavailable")
    run.add_writer(str(call.site))
    corrections = [one for step in steps for one in step.store()]
    for one in corrections:  # only now, since what this call replaces is not kept with the rest
        _keep_the_rest(run, one, call.expires)
    for one in run.live() if call.replace else ():
        one.most = max(one.most, call.expires) if one.key.day in call.days else one.most
    run.sent = set(versions)


def _keep_the_rest(run: Run, correction: Held, expires: int) -> None:
    """After `replace` with a later expiry, whole steps last until then, at one site or at all."""
    step = [one for one in run.live() if one.key.step == correction.key.step]
    for one in run.held:
        if one.key.day == correction.key.day and one.state != "expired":
            one.most = max(one.most, correction.most)
    for one in step:
        if one.site == correction.site and sum(other.key == one.key for other in step) == 1:
            run.keep(one, expires)


def _add_part(run: Run, call: Call, versions: Versions) -> None:
    """The numbers are those under "Parts from several attempts" in docs/attempts.md."""
    assert call.attempt is not None
    near = [part for part in run.parts if part.call.site == call.site]
    if any(part.call.days != call.days for part in near):
        raise Unspecified("parts of two times at once")
    near = [part for part in near if _have_in_common(part.call, call)]
    mates = [part for part in near if part.call.attempt == call.attempt]
    if len(mates) > 1 or any(
        part.call.part == call.part or part.versions.keys() & versions.keys() for part in mates
    ):
        raise Unspecified("parts that overlap")
    steps = _steps(run, call, versions)
    here = [one for step in steps for one in step.here]
    if versions.keys().isdisjoint(one.key for one in here):
        here = [one for one in here if one.is_named == call.named]
    counted = (one for one in here if one.is_numbered or (one.rank == 0 and one.key in versions))
    if any(one.rank >= call.attempt for one in counted):  # 3
        if versions.items() - {(one.key, one.version) for one in here}:
            raise Refused("Conflict")
        if mates:
            raise Unspecified("a repeated part beside one that waits")
        return _save(run, call, versions)
    alike = [part for part in near if part.call.members == call.members]
    if any((part.call.attempt or 0) > call.attempt for part in alike):  # 1
        raise Refused("Conflict")
    if mates:  # 2
        (mate,) = mates
        run.parts = [part for part in run.parts if part is mate or part not in alike]  # 1
        expires = max(call.expires, mate.call.expires)
        whole = Call("part", days=call.days, site=call.site, attempt=call.attempt, expires=expires)
        _save(run, whole, mate.versions | versions)
        return run.parts.remove(mate)
    if any(step.new and step.is_outranked() for step in steps):  # 2
        raise Refused("Conflict")
    run.parts = [*(part for part in run.parts if part not in alike), Part(call, versions)]
    run.pending = True


def _have_in_common(one: Call, other: Call) -> bool:
    return bool({*one.members} & {*other.members} or {*one.params} & {*other.params})
