"""Judges answers: one history, with all that was acknowledged, and the same again by `as_of`."""

import itertools
from collections import Counter
from collections.abc import Iterator

from checks.promises.judge.filling import gives_every_key, went_without
from checks.promises.judge.findings import Breach, Finding, Promise
from checks.promises.judge.gaps import Gap, unlisted_holes
from checks.promises.judge.history import AFTERSHOCK, History
from checks.promises.judge.simulations.timeline import Timeline, Version
from checks.promises.record import Change, Fetch, Key, digest

HIDDEN_AS = {"restart": "superseded", "withdrawal": "withdrawn"}


def judge_answers(history: History, timelines: dict[int, Timeline]) -> Iterator[Finding]:
    firsts = {(f.snapshot, str(f.request)): f for f in history.all(Fetch) if not f.as_of}
    for fetch in history.all(Fetch):
        timeline = timelines[fetch.simulation]
        breaches: list[Breach]
        if fetch.error == "conflict":
            breaches = [(Promise.SNAPSHOT, "a request for one history is refused", fetch.message)]
        elif fetch.error:
            continue
        elif fetch.as_of:
            first = firsts.get((fetch.as_of, str(fetch.request)))
            both = [_Answer(history, timeline, one) for one in (first, fetch)] if first else []
            is_same = all(one.accounts_for(other) for one, other in itertools.permutations(both, 2))
            rule = "`as_of` gives another answer"
            breaches = [] if is_same else [(Promise.SNAPSHOT, rule, fetch.as_of)]
        else:
            breaches = list(_Answer(history, timeline, fetch).breaches())
        for promise, rule, what in {breach[1]: breach for breach in breaches}.values():
            begun = sum(change.at < fetch.end for change in timeline.changes)
            detail = (
                f"{what}; through {fetch.entry} by change {begun}; days {fetch.days};"
                f" missing {list(map(str, fetch.missing))}; {timeline}"
            )
            yield Finding(promise, rule, detail, fetch.start)


class _Answer:
    def __init__(self, history: History, timeline: Timeline, fetch: Fetch) -> None:
        self._history, self._timeline, self._fetch = history, timeline, fetch
        self._gaps = list(map(Gap.of, fetch.missing))
        self._asked = [
            (version, param)
            for version in timeline.versions
            if version.change.at < fetch.end  # A reinstated version has an earlier one's bytes.
            for param in version.messages
            if version.day in (fetch.days or [version.day]) and param in (fetch.params or [param])
        ]
        messages = [version.messages[param] for version, param in self._asked]
        feature = fetch.request.get("feature")
        right = history.oracle.digests(messages, feature) if feature else map(digest, messages)
        # Two days can have equal values, so those count with their key. A message holds its own.
        known = {
            (self._key(*field) if feature else None, found): field
            for found, field in zip(right, self._asked, strict=True)
        }
        fields = [(key if feature else None, found) for key, found in fetch.fields]
        self._strange = [field for field in fields if field not in known]
        self._got = [known[field] for field in fields if field in known]

    def breaches(self) -> Iterator[Breach]:
        if self._strange:
            yield Promise.EXACT, "a field is no version of what was asked for", self._strange
        if self._fetch.marked_partial != bool(self._gaps):
            yield Promise.NEVER_SILENT, "the partial mark is wrong", ""
        if (fetch := self._fetch).unheard and not (self._gaps or gives_every_key(fetch)):
            yield Promise.NEVER_SILENT, "a whole answer has keys filled in", fetch.filled_in
        counts = Counter(version for version, _ in self._got)
        for version, count in counts.items():
            yield from self._delivered(version, count)
        for version, param in self._asked:
            if (version, param) not in self._got:
                yield from self._left_out(version, param)
        keys = Counter(self._key(*field) for field in self._got)
        if twice := [key for key, count in keys.items() if count > 1]:
            yield Promise.SNAPSHOT, "a key is delivered twice", twice
        for key in () if self._fetch.days else unlisted_holes(keys, self._gaps):
            yield Promise.NEVER_SILENT, "`all` passes over a hole", key
        own = self._timeline.simulation
        for param, day in itertools.product(self._fetch.params or (), self._fetch.days or ()):
            key = Key(own.generation, own.realization, param, day)
            if key not in keys and not any(gap.covers(key) for gap in self._gaps):
                yield Promise.NEVER_SILENT, "a key is neither delivered nor listed", key

    def accounts_for(self, other: "_Answer") -> bool:
        """Of one snapshot. Only a silent site or node excuses a difference, by whole steps that
        are listed, and never by other bytes.
        """
        if not set(other._fetch.fields) - set(self._fetch.fields):
            return True
        own = {self._key(*field): field[0].messages[field[1]] for field in self._got}
        lacking = [(v, p) for v, p in other._got if own.get(self._key(v, p)) != v.messages[p]]
        shared = {version for version, param in other._got if self._key(version, param) in own}
        silent = [gap for gap in self._gaps if gap.reason == "unreachable"]
        return not other._strange and all(
            version not in shared and any(gap.covers(self._key(version, param)) for gap in silent)
            for version, param in lacking
        )

    def _delivered(self, version: Version, count: int) -> Iterator[Breach]:
        what, hider = f"change {version.change.number}", version.hidden_by
        if count < sum(other is version for other, _ in self._asked):
            yield Promise.SNAPSHOT, "half a step is delivered", what
        if not hider:
            return
        later = [v.change for v, _ in self._got if v.change.number >= hider.number]
        unheard = self._may_be_unheard(hider, version) and all(c.site != hider.site for c in later)
        marked = any(gap.reason == "unreachable" for gap in self._gaps)
        mixed = hider.kind == "restart" and any(c.days[0] >= hider.days[0] for c in later)
        if mixed and not (marked or unheard):
            yield Promise.SNAPSHOT, "an answer mixes two histories unmarked", what
        if self._timeline.acknowledged(hider) < self._fetch.start and not unheard:
            yield Promise.SNAPSHOT, f"a {HIDDEN_AS[hider.kind]} step is delivered", what

    def _may_be_unheard(self, restart: Change, version: Version) -> bool:
        """The old run's site has been cut off since the restart, and this request may be so too."""
        history, fetch, site = self._history, self._fetch, restart.site
        if restart.kind != "restart" or site == version.site:
            return False

        spelt = fetch.days and fetch.params and "class" in fetch.request
        spelt = spelt or went_without(fetch, site)
        named = any(gap.names_silent(site) for gap in self._gaps)
        sends = self._timeline.sends[restart.number]
        old, told = version.site, self._timeline.acknowledged(restart)
        return (
            any(history.may_be_parted(send, site, [old]) for send in sends)
            and history.may_not_have_heard(site, old, told, fetch.start)
            and (named or (bool(spelt) and history.may_be_parted(fetch, site, [fetch.entry])))
        )

    def _left_out(self, version: Version, param: int) -> Iterator[Breach]:
        timeline, fetch, hider = self._timeline, self._fetch, version.hidden_by
        key, what = self._key(version, param), f"change {version.change.number}"
        gaps = [gap for gap in self._gaps if gap.covers(key)]
        if fetch.start < timeline.acknowledged(version.change):
            return
        if any(gap.names_silent(version.site) for gap in gaps):
            return
        if any(gap.reason == "unreachable" for gap in gaps) and self._may_be_in_doubt(version):
            return
        if any(self._key(*field) == key for field in self._got):
            return  # Another version, which is judged as delivered.
        if not hider or fetch.end < hider.at:
            yield Promise.SNAPSHOT, "an acknowledged step of a simulation is left out", what
        elif any(gap.reason in ("absent", "expired") and gap.counted for gap in gaps):
            yield Promise.NEVER_SILENT, "a hidden step is called absent or expired", what

    def _may_be_in_doubt(self, version: Version) -> bool:
        """A site that missed the publication keeps new steps private. The answer must list them."""
        timeline, site = self._timeline, version.site
        earlier = timeline.changes[: timeline.changes.index(version.change)]
        return self._fetch.by_outsider and any(
            change.site != site and fault.may_part(change.site, site)
            for change in earlier
            if change.kind == "publication"
            for send in timeline.sends[change.number]
            for fault in self._history.faults_near(send, AFTERSHOCK)
        )

    def _key(self, version: Version, param: int) -> Key:
        own = self._timeline.simulation
        return Key(own.generation, own.realization, param, version.day)
