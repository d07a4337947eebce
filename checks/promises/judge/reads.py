"""Judges extractions, downloads and listings."""

from collections import Counter
from collections.abc import Iterator
from itertools import product

import numpy as np

from checks.promises.judge.filling import gives_every_key
from checks.promises.judge.findings import Breach, Finding, Promise
from checks.promises.judge.front_ends import judge_denial
from checks.promises.judge.gaps import Gap, unlisted_holes
from checks.promises.judge.history import AFTERSHOCK, History, Step
from checks.promises.judge.refusals import hidden_sent_by
from checks.promises.judge.rivals import REFUSALS, judge_choice, judge_refusal
from checks.promises.record import Key, Read, digest_values

MISSING_CELL = digest_values(np.array([np.nan]))


def judge_reads(history: History) -> Iterator[Finding]:
    # In the order of their ends, so that what was seen to expire is known to later reads.
    for read in history.all(Read):
        if read.error in REFUSALS and not read.front_end:
            breaches = judge_refusal(history, read)
        elif read.error in (None, "incomplete"):
            breaches = _Answer(history, read).judge()
        elif read.front_end == "EDR" and read.error in ("not_found", "bad_request"):
            breaches = judge_denial(history, read)
        else:
            continue
        for rule, (promise, what) in {rule: (p, what) for p, rule, what in breaches}.items():
            detail = (
                f"{what}, in {read.verb} by {read.entry} of {read.request} taking "
                f"{read.end - read.start:.1f} s; missing: {list(map(str, read.missing))}"
            )
            rule += f", through {read.front_end}" if read.front_end else ""
            yield Finding(promise, rule, detail, read.start)


class _Answer:
    def __init__(self, history: History, read: Read) -> None:
        self.history, self.read = history, read
        self.refused = read.error is not None
        self.fields = history.delivered(read)
        self.keys = {key for key, _ in self.fields}
        self.gaps = [Gap.of(missing) for missing in read.missing]
        self.axes = read.selection.axes()
        self.spelled_out = read.verb != "keys" and all(self.axes)
        self.sent = history.asked(read.selection)
        self.a_site_is_silent = any(
            gap.reason == "unreachable" and not self._may_be_of_nodes(gap) for gap in self.gaps
        )
        # Where the cell is indeed missing, a null may be the field or a filler. It proves nothing.
        blanks = [key for key in read.blanks if key in self.sent]
        right = history.right_digests(read, blanks) if blanks else []
        self.unknown = {key for key, d in zip(blanks, right, strict=True) if d == MISSING_CELL}
        self.unknown |= {key for key in blanks if MISSING_CELL in history.other_digests(read, key)}
        self.sent = {key: step for key, step in self.sent.items() if key not in self.unknown}
        # It keeps the snapshot of its first values, unless it loses a site and has to start over.
        self.snapshot_by = read.end
        holders = {read.entry} | {step.stream.site for step in self.sent.values()}
        if read.first_values and not history.may_be_parted(read, read.entry, holders):
            self.snapshot_by = read.first_values

    def judge(self) -> Iterator[Breach]:
        yield from self._marks()
        yield from self._entries()
        yield from self._delivered()
        if self.history.has_rivals(self.read.selection):
            yield from self._rivals()
        yield from self._whole_steps()
        if self.read.verb != "keys" and not self.read.selection.days:
            # A null that proves nothing may fill a hole, but it does not make a series longer.
            for key in set(unlisted_holes(self.keys, self.gaps)) - self.unknown:
                yield Promise.NEVER_SILENT, "`all` passes over a hole", key
        for key in [*self.sent, *self._never_sent()]:
            gaps = [gap for gap in self.gaps if gap.covers(key)]
            if key not in self.keys:
                yield from self._undelivered(key, gaps)
            elif any(gap.counted for gap in gaps):
                yield Promise.NEVER_SILENT, "a key is both delivered and listed as missing", key

    def _may_be_of_nodes(self, gap: Gap) -> bool:
        """A site that answers knows what it lacks, even if some of its nodes are out of reach.

        Such an entry names that one site, during such a fault, and only fields that it was sent.
        """
        site, *others = gap.sites
        sent = {key[:4] for key, step in self.sent.items() if step.stream.site == site}
        latest = hidden_sent_by(self.history, self.read, site)
        return (
            not others
            and gap.counted
            and gap.size == sum(gap.covers(Key(*key)) for key in sent)
            and any(
                fault.may_silence(site) or self.history.may_hide_fields(fault, site, latest)
                for fault in self.history.faults_near(self.read, AFTERSHOCK)
            )
        )

    def _never_sent(self) -> list[Key]:
        spelled = product(*(axis or [] for axis in self.axes)) if self.spelled_out else []
        keys = (key for values in spelled if (key := Key(*values)) not in self.unknown)
        return [key for key in keys if key not in self.sent and key.rival() not in self.sent]

    def _rivals(self) -> Iterator[Breach]:
        """Leaves in `sent` only the versions that the answer must account for."""
        history, read = self.history, self.read
        grids = {self.sent[key].stream.gridspec for key in self.keys if key in self.sent}
        if read.verb == "extract" and grids != set(read.gridspecs):
            yield Promise.EXACT, "a field is labelled with another grid", read.gridspecs
        for key in [key for key in self.sent if key.rival() in self.sent]:
            if key.rival() in self.keys:
                if key in self.keys:
                    yield Promise.NEVER_SILENT, "two fields are delivered for one key", key
                else:
                    yield from judge_choice(history, read, key.rival(), self.sent.pop(key))
            elif key.version and key not in self.keys and self.sent[key].visible > read.start:
                del self.sent[key]  # what is said of the key may be said of the first version
            elif key not in self.keys and self._is_hidden_by_expired_rival(key):
                del self.sent[key]

    def _is_hidden_by_expired_rival(self, key: Key) -> bool:
        """`expired` speaks for the sites that answered, so this one must be named as silent."""
        site, rival = self.sent[key].stream.site, self.sent.get(key.rival())
        return (
            rival is not None
            and rival.stream.site != site
            and rival.may_have_expired(self.read.end)
            and any(gap.covers(key) and gap.names_silent(site) for gap in self.gaps)
        )

    def _marks(self) -> Iterator[Breach]:
        read = self.read
        if self.refused:
            # Polytope names the keys only in prose, and has no form for an answer without fields.
            if read.front_end != "Polytope" and (read.allow_partial or not read.missing):
                yield Promise.NEVER_SILENT, "a refusal has no ground", read.message
        elif read.marked_partial != bool(read.missing) or read.marked_partial > read.allow_partial:
            yield Promise.NEVER_SILENT, "the partial mark is wrong", read.marked_partial
        elif not read.missing and not (self.fields or self.unknown) and read.verb != "keys":
            yield Promise.NEVER_SILENT, "an answer without fields is called complete", "nothing"
        elif read.unheard and not (read.missing or gives_every_key(read)):
            yield Promise.NEVER_SILENT, "a whole answer has keys filled in", read.filled_in

    def _entries(self) -> Iterator[Breach]:
        for missing, gap in zip(self.read.missing, self.gaps, strict=True):
            if gap.counted and gap.size and missing.count != gap.size:
                yield Promise.NEVER_SILENT, "an entry's count is not that of its keys", missing
            if gap.reason == "absent" and self.a_site_is_silent:
                yield Promise.NEVER_SILENT, "absence is claimed while a site is silent", missing

    def _delivered(self) -> Iterator[Breach]:
        history, read = self.history, self.read
        if len(self.keys) < len(self.fields):
            twice = Counter(key for key, _ in self.fields).most_common(1)
            yield Promise.EXACT, "a field is delivered twice, or with unknown bytes", twice
        known = []
        for key, found in self.fields:
            step = self.sent.get(key)
            if step is None:
                yield Promise.EXACT, "a field is delivered that was not sent or not asked for", key
            elif step.sent > read.end:
                yield Promise.SNAPSHOT, "a step is visible before all of it was sent", step
            elif step.seen_expired < read.start and not history.may_be_back(step, read.end):
                yield Promise.EXPIRY, "an expired step is back", step
            else:
                known.append((key, found))
        if read.verb == "extract":
            right = history.right_digests(read, [key for key, _ in known])
            for (key, found), wanted in zip(known, right, strict=True):
                if found != wanted and found not in history.other_digests(read, key):
                    yield Promise.EXACT, "values differ from ecCodes", key
        elif read.verb == "download":
            for key, found in known:
                if history.messages[found].decoy and found not in history.other_digests(read, key):
                    yield Promise.EXACT, "aborted or refused bytes are delivered", key

    def _whole_steps(self) -> Iterator[Breach]:
        seen = {self.sent[key] for key in self.keys if key in self.sent}
        newest = {step.stream.id: step.sequence for step in sorted(seen, key=lambda s: s.sequence)}
        elsewhere = self._on_other_grids()
        for key, found in self.fields:
            if key in elsewhere and found in self.history.other_digests(self.read, key):
                yield Promise.EXACT, "a field of another grid is delivered", key
        expired = [gap for gap in self.gaps if gap.reason == "expired"]
        for key, step in self.sent.items():
            if key in self.keys or self.history.may_be_lost(key, self.read):
                continue
            if key in elsewhere and any(gap.covers(key) for gap in expired):
                continue
            if step in seen:
                yield Promise.SNAPSHOT, "half a step is delivered", step
            elif step.sequence < newest.get(step.stream.id, 0) and self._is_owed(step):
                reasons = {gap.reason for gap in self.gaps if gap.covers(key)}
                if reasons <= {"absent"}:
                    yield Promise.SNAPSHOT, "a step is delivered without an earlier one", step

    def _on_other_grids(self) -> set[Key | None]:
        """The fields of delivered steps that have left the grid which the request names."""
        return {
            self.history.moved_to_another_grid(self.sent[key], key, self.read.end)
            for key in self.keys & self.sent.keys()
            if "gridspec" in self.read.request
        }

    def _undelivered(self, key: Key, gaps: list[Gap]) -> Iterator[Breach]:
        read, step = self.read, self.sent.get(key)
        if self.spelled_out and not gaps and not self.refused:
            yield Promise.NEVER_SILENT, "a key is neither delivered nor listed", key
            return
        named = {gap.reason for gap in gaps if gap.counted}
        if "lost" in named:
            if not self.history.may_be_lost(key, read):
                yield Promise.SAVED, "a field whose copies were not destroyed is called lost", key
            return
        if "expired" in named:
            if self.a_site_is_silent and all(gap.reason != "unreachable" for gap in gaps):
                yield Promise.NEVER_SILENT, "a key is only expired while a site is silent", key
            if step is None or step.sent > read.end:
                yield Promise.NEVER_SILENT, "a key that was never saved is called expired", key
            elif self._is_owed(step):
                early = step.kept_until - self.snapshot_by
                yield Promise.SAVED, "a step expires early", f"{step}, by {early:.1f} s"
            else:
                step.seen_expired = min(step.seen_expired, read.end)
        if step is None or step.visible > read.start:
            return
        cut_off = any(gap.names_silent(step.stream.site) for gap in gaps)
        denied = any(gap.reason == "absent" for gap in gaps) and not cut_off
        if "absent" in named or (denied and self._is_owed(step)):
            if read.final:
                yield Promise.SAVED, "an acknowledged step is lost", step
            else:
                yield Promise.SNAPSHOT, "a step acknowledged earlier is called absent", step
        elif read.final and cut_off:
            yield Promise.SAVED, "a step is unreachable though all is healed", step
        elif self._is_owed(step) and not cut_off and not self.refused and "expired" not in named:
            yield Promise.NEVER_SILENT, "a stored step is left out without a word", step

    def _is_owed(self, step: Step) -> bool:
        is_back = step.is_back(self.read.start, self.snapshot_by)
        return is_back or not step.may_have_expired(self.snapshot_by)
