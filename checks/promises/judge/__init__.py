"""Reads a record, and says which promises it shows broken. It never talks to the lake."""

import time
from collections import Counter, defaultdict
from dataclasses import dataclass

from checks.promises.judge.disks import judge_disks
from checks.promises.judge.expiry import judge_expiry
from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.front_ends import judge_collections
from checks.promises.judge.hardware import judge_hardware
from checks.promises.judge.history import History
from checks.promises.judge.losses import judge_losses
from checks.promises.judge.mirrored import judge_mirrored
from checks.promises.judge.periods import judge_periods
from checks.promises.judge.progress import judge_progress, judge_troubles, sort_of
from checks.promises.judge.reads import judge_reads
from checks.promises.judge.simulations import judge_simulations
from checks.promises.judge.subscriptions import judge_subscriptions
from checks.promises.judge.tokens import judge_tokens
from checks.promises.judge.writes import judge_writes
from checks.promises.record import (
    Census,
    Change,
    Counters,
    Fault,
    Follow,
    Listen,
    MirroredRead,
    Read,
)

EXAMPLES = 3


@dataclass
class Verdict:
    history: History
    findings: list[Finding]

    @property
    def broken(self) -> set[Promise]:
        return {finding.promise for finding in self.findings}

    def __str__(self) -> str:
        return "\n".join([*self._coverage(), *self._findings()])

    def _coverage(self) -> list[str]:
        history = self.history
        reads, calls = history.all(Read), history.calls()
        answers: list[Read | MirroredRead] = [*reads, *history.all(MirroredRead)]
        tallies: dict[str, Counter] = {
            "faults": Counter(fault.kind for fault in history.all(Fault)),
            "requests": Counter(sort_of(history, call) for call in calls),
            "changes": Counter(change.kind for change in history.all(Change)),
            "errors": Counter(call.error for call in calls if call.error),
            "gaps": Counter(r for read in answers for r in {m.reason for m in read.missing}),
        }
        lines = [
            f"{name}: {tally.total():,} ({', '.join(f'{k} {n:,}' for k, n in tally.most_common())})"
            for name, tally in tallies.items()
        ]
        steps = sum(step.visible < float("inf") for step in history.steps.values())
        fields = sum(len(read.fields) for read in reads)
        events = sum(len(listen.events) for listen in history.all(Listen))
        events += sum(len(follow.events) for follow in history.all(Follow))
        disks = len(history.all(Census))
        counted = sum((Counter(each.sums) for each in history.all(Counters)), Counter[str]())
        lines.append("nodes: " + ", ".join(f"{k} {n:,}" for k, n in sorted(counted.items())))
        return [
            *lines,
            f"checked: {steps:,} steps, {fields:,} fields, {events:,} events, {disks} disks",
        ]

    def _findings(self) -> list[str]:
        groups: dict[tuple[Promise, str], list[Finding]] = defaultdict(list)
        for finding in sorted(self.findings, key=lambda finding: finding.at or 0):
            groups[finding.promise, finding.rule].append(finding)
        lines = []
        for (promise, rule), findings in groups.items():
            lines.append(f"BROKEN, {promise}: {rule} ({len(findings):,} times)")
            lines += [f"  {self._when(f.at)}{f.detail[:1500]}" for f in findings[:EXAMPLES]]
        return lines or ["No promise was broken."]

    def _when(self, at: float | None) -> str:
        """As the servers' logs give it."""
        return (
            ""
            if at is None
            else time.strftime("%T ", time.localtime(at + self.history.run.wall_offset))
        )


def judge(history: History) -> Verdict:
    if history.run.workload == "mirrored":
        disks = judge_disks(history, history.all(Census))
        return Verdict(history, [*judge_mirrored(history), *disks, *judge_troubles(history)])
    findings = [
        *judge_reads(history),  # first, because it notes when steps were seen to expire
        *judge_periods(history),
        *judge_collections(history),
        *judge_losses(history),
        *judge_writes(history),
        *judge_subscriptions(history),
        *judge_simulations(history),
        *judge_tokens(history),
        *judge_expiry(history),
        *judge_disks(history, history.all(Census)),
        *judge_hardware(history),
        *judge_progress(history),
    ]
    return Verdict(history, findings)
