"""Judges that steps do expire. That none expires early is judged with the reads."""

from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import CLOCK_TOLERANCE, History
from checks.promises.record import Healed, Read


def judge_expiry(history: History) -> Iterator[Finding]:
    for healed in history.all(Healed):
        for read in (read for read in history.all(Read) if read.final):
            for step in {history.step_of.get(key) for key, _ in history.delivered(read)}:
                overdue = step and read.start - healed.at - step.longest_lifetime
                if overdue and overdue > CLOCK_TOLERANCE:
                    yield Finding(Promise.EXPIRY, "a step does not expire", str(step), read.start)
