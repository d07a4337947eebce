"""The manual's rules for uploads and restarts. It imports nothing of the product.

They are in docs/simulations.md, and under "Changing a saved step" in docs/attempts.md.
"""

from checks.histories.calls import SITES, Call, Key
from checks.histories.model import Claim, Held, Part, Refused, Run, Step, Unspecified

Versions = dict[Key, int]
THERE = ("live", "withdrawn")


def upload(run: Run, call: Call, versions: Versions) -> None:
    (_add_part if call.kind == "part" else _save)(run, call, versions)


def restart(run: Run, call: Call) -> None:
    if not call.attempt:
        raise Unspecified("a restart as attempt 0")
    side = run.side_of(call.site)
    if not run.claims_at(call.site):
        raise Refused("Unavailable" if run.silent else "NotFound")
    for one in run.live(side):
        if one.key in call.keys and one.rank > call.attempt and not one.is_numbered:
            raise Refused("Conflict")
    kept = (one for one in run.held if one.state in THERE and one.site in side and not one.doubtful)
    lasting = {one.key[:2] for one in kept if one.least > run.now and one.key not in call.keys}
    run.afresh = sorted({*run.afresh} | {key[:2] for key in call.keys} - lasting)
    for key in call.keys:
        run.claims.append(Claim(key, call.attempt, "restart", side))
        _obey(run, run.claims[-1], side)


def agree(run: Run) -> None:
    """A cut has healed."""
    for one in run.held:
        if one.state == "withdrawn" and one.is_saved_again:
            one.state = "superseded"
    live = run.live()
    for claim in (claim for claim in run.claims if claim.kind == "restart"):
        for one in run.live(set(SITES).difference(claim.known_at)):  # Its replay may be heard last.
            if one.key == claim.key and one.rank < claim.rank:
                one.doubtful = True
                if run.mirror and run.mirror.site == one.site and one.key in run.mirror.keys:
                    run.copied_back.add(one.key)
    for claim in run.claims:
        _obey(run, claim, tuple(set(SITES).difference(claim.known_at)))
    for claim in run.claims:
        if claim.kind == "numbered":
            hidden = [one for one in live if one.state != "live"]
            _mix(run, claim, hidden)
            _take_over(run, claim, hidden)
            for one in run.held:  # A key has one attempt, and attempt 0 ranks above none at all.
                is_tied = one.key == claim.key and one.rank == claim.rank == 0
                one.is_numbered |= is_tied and one.state in THERE and one.site not in claim.known_at
        claim.known_at = SITES
    for claim in (claim for claim in run.claims if claim.kind == "unnumbered"):
        for one in run.held:  # Rivals share the rank of their key.
            if one.key == claim.key and one.state in THERE and one.rank < claim.rank:
                one.rank, one.is_numbered = claim.rank, False


def _obey(run: Run, claim: Claim, sites: tuple[str, ...]) -> None:
    for one in run.held:
        if one.key != claim.key or one.site not in sites or one.rank >= claim.rank:
            continue
        if claim.kind == "unnumbered" or one.state not in THERE:
            continue
        if one.version == claim.version:
            one.rank, one.is_numbered = claim.rank, True
        elif claim.kind == "restart" or one.rank < int(claim.saved_as) == claim.saved_as:
            one.state = "superseded"
        else:  # A replay leaves only one attempt's rivals for sure. They share its rank.
            one.doubtful |= not one.saved_as == claim.saved_as > 0
            one.rank, one.is_numbered = claim.rank, True


def _take_over(run: Run, claim: Claim, hidden: list[Held]) -> None:
    """A whole step with new bytes ends what lower attempts had withdrawn from it."""
    lower = [o for o in run.held if o.key.step == claim.key.step and o.rank < claim.saved_as]
    is_new = any(one.key == claim.key and one in hidden for one in lower)
    if claim.renews_step:  # The sites that answered have done so already.
        for one in lower:
            if one.state == "withdrawn" and one.site not in claim.known_at:
                one.state = "superseded"
    if is_new and all(one.state != "live" for one in lower):
        for one in lower:
            if one.state == "withdrawn":
                one.state = "superseded"


def _mix(run: Run, claim: Claim, hidden: list[Held]) -> None:
    """By "Uploads behind a cut" in docs/attempts.md."""
    others = [one for one in run.held if one.key == claim.key and one.version != claim.version]
    restarts = (c.rank for c in run.claims if c.key == claim.key and c.kind == "restart")
    restarted = max(restarts, default=0)
    replaced = {o.site for o in others if o in hidden and restarted <= o.rank < claim.saved_as}
    unaware = set(SITES).difference(claim.known_at)
    is_uncompared = any(
        one.state == "expired" and one.is_numbered and one.saved_as < claim.rank
        for one in run.held
        if one.key == claim.key
    )
    for one in run.live(unaware):
        if one.key.step == claim.key.step and (others or (is_uncompared and one.is_numbered)):
            one.mixed_by = max(one.mixed_by, claim.rank)
            is_brought = any(c.key == one.key and c.rank > one.saved_as for c in run.claims)
            one.is_surely_mixed |= one.site in replaced and one.rank < claim.saved_as
            one.is_surely_mixed &= not is_brought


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
        rivals = [o for o in self.changed if o.key in repeated and o.rank >= (call.attempt or 0)]
        if rivals and not call.replace and run.either():  # It has the same bytes, and other ones.
            self.changed = [one for one in self.changed if one not in rivals]
        self.new = self.sent.keys() - repeated
        self.highest = max((claim.rank for claim in run.claims_at(call.site)), default=0)
        self.number = call.attempt
        self.is_taken = False

    def judge(self) -> None:
        if self.number is not None:
            self._judge_number(self.number)
        elif self.new and any(claim.kind == "restart" for claim in self.claims):
            adds = self.new - {one.key for one in self.changed}
            if not self.call.replace or (adds and self.run.reads("`replace` adds nothing there")):
                raise Refused("Conflict")
        if self.changed and not (self.is_taken or self.call.replace):
            raise Refused("Conflict")
        surely, maybe = self.run.mixed()
        copied = self.sent.keys() - self.new - {one.key for one in self.here}
        lower = {o.key for o in self.live if o.key in copied and (self.number or 0) < o.mixed_by}
        if lower & surely or (lower & maybe and self.run.either()):
            raise Refused("Conflict")
        is_saved = any(self.call.attempt in (None, one.attempt) for one in self.here)
        if self.call.kind == "step" and is_saved and self.new - {one.key for one in self.live}:
            raise Refused("Conflict")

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
        gone = [claim for claim in self.claims if claim.key in self.new and claim.rank > number]
        if gone and self.run.reads("a key keeps the rank of a field that is gone"):
            raise Refused("Conflict")
        own = {one.key for one in self.live if one.attempt == number}
        is_whole = all(one.key in self.sent or one.key in own for one in self.live)
        is_whole &= any(one.key in self.sent for one in self.there)
        self.is_taken = is_whole and number > max([0, *(one.rank for one in self.changed)])
        if self.is_taken and number < self.highest and None in (one.attempt for one in self.live):
            self.is_taken = self.run.either()  # Would that be to replace them?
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
            inherited = [] if self.is_taken else [self._surely_until(one) for one in old]
            self.run.keep(mine, max([self.call.expires, *inherited]))
            corrections += [mine] * bool(inherited)
        for one in self.there if self.is_taken and self.new else ():
            if one.state == "withdrawn" and one.rank < (self.number or 0):
                one.state = "superseded"
        return corrections

    def _surely_until(self, replaced: Held) -> int:
        """A mirror need not extend a step that is hidden within its first few seconds."""
        is_young = replaced.extended_at == self.run.now
        return max((is_young and replaced.unextended) or replaced.least, replaced.owed)

    def _place(self, key: Key, version: int) -> Held:
        run, site = self.run, str(self.call.site)
        same = [one for one in self.live if (one.key, one.version) == (key, version)]
        for one in self.changed + (run.held if key in self.new else []):
            if one.key == key and (one.state == "withdrawn" or one in self.changed):
                one.is_saved_again = True
                one.state = "superseded" if one.site in self.side else one.state
        mine = next((one for one in same if one.site == site), None)
        if not mine:
            run.held.append(mine := Held(site, key, version, 0, 0, 0, run.calls))
            for source in same:
                mine.rank, mine.is_numbered = source.rank, source.is_numbered
                mine.saved_as, mine.mixed_by = source.saved_as, source.mixed_by
                mine.origin = source.origin or source.batch
        for one in same if self.call.attempt else ():
            one.is_surely_mixed = False
        if self.number is not None and (self.is_taken or not same):
            mine.saved_as = mine.saved_as if same else self.number
            renews = self.is_taken and not same
            saved_as = self.number if any(o.key == key for o in self.changed) else mine.saved_as
            run.claims.append(
                Claim(key, self.number, "numbered", self.side, version, saved_as, renews)
            )
            for one in (mine, *same):
                if one.rank <= self.number:
                    one.rank, one.is_numbered = self.number, True
        elif not same:
            own = (claim.rank for claim in self.claims if claim.key == key)
            mine.rank = mine.saved_as = max(0, self.highest - 0.5, *own)
            named = {c.rank for c in self.claims if c.key == key and c.kind != "unnumbered"}
            mine.is_numbered = self.highest in named
            run.claims.append(Claim(key, mine.rank, "unnumbered", self.side, version))
        return mine


def _steps(run: Run, call: Call, versions: Versions) -> list[_Step]:
    return [_Step(run, call, versions, step) for step in sorted({key.step for key in versions})]


def _save(run: Run, call: Call, versions: Versions) -> None:
    if call.replace and run.is_held_behind_the_cut(call.site):
        is_known = any(
            one.site not in run.side_of(call.site) for one in run.held[: run.held_at_cut]
        )
        if is_known or run.either():
            raise Refused("Unavailable")
    steps = _steps(run, call, versions)
    for step in steps:
        step.judge()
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
    is_saved = any(one.is_numbered and one.rank >= call.attempt for one in here)
    takes_nothing = call.attempt == 0 or any(step.is_outranked() for step in steps)
    is_alike = takes_nothing and any(one.key in versions for one in here)  # to no number
    if is_saved or (is_alike and run.either()):  # 3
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
    for step in steps:
        is_lost = any(one.rank >= call.attempt for one in step.changed)
        if (is_lost or (step.new and step.is_outranked())) and run.either():
            raise Refused("Conflict")  # Otherwise the last part gets it.
    run.parts = [*(part for part in run.parts if part not in alike), Part(call, versions)]
    run.pending = True


def _have_in_common(one: Call, other: Call) -> bool:
    return bool({*one.members} & {*other.members} or {*one.params} & {*other.params})
