"""What time it is at a site whose machines may have wrong clocks. No I/O.

Each machine has one vote, however many processes it runs, so a minority cannot move the time.
A majority can still be wrong together, and a small site may have no majority to spare. So the
catalog notes the time every few seconds, and gateways count on from that note by their monotonic
clocks. This count is the *steady time*. A vote that is far from it is a *jump*, and nothing
expires because of a jump until it has lasted for `keep_aside`, or an operator accepts it.
A smaller step forwards reaches expiry only little by little. A gateway that starts takes the time
for expiry from the nodes, which count it on, or else from the note. The monotonic clock tells the
note's age until the machine that wrote it reboots. After that the outage counts as such a step:
nothing tells it from clocks that are wrong.
"""

import math
import statistics
from collections.abc import Callable, Collection, Iterable

import msgspec
from msgspec.structs import replace

from cubelake.runtime import runtime

JUMP = 3600.0  # A smaller difference is believed at once, except for expiry.
NOTE_EVERY = 20.0  # well within SLIGHT, since a note's age looks like an outage
FORGIVEN = 0.1  # Small jumps add up, and each second takes this much off their sum.
SLIGHT = 60.0  # This much is believed after a reboot, so that no lag builds up over several.
COUNT_ERROR = 2.0  # A node's count falls behind by the time that heartbeats take.
CATCH_UP = 0.01  # What the time for expiry may gain each second. A step of JUMP takes four days.


class ClockNote(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The time that the site believed when this was written."""

    time: float
    jump: float = 0.0  # how far the vote was ahead of it, if the vote was in doubt
    since: float = 0.0  # the steady time at which that jump was first seen
    believed: float = 0.0  # the sum of the small jumps that were believed lately
    lag: float = 0.0  # how far the time for expiry was behind `time`. Format 4, as are these:
    boot: str = ""  # of the writer's machine
    uptime: float = 0.0  # its monotonic clock


def judge_vote(last: ClockNote, elapsed: float, voted: float, wait: float) -> ClockNote:
    """Returns the note for now, given the last one and the seconds since it was written."""
    steady = last.time + elapsed
    jump = voted - steady
    is_same_jump = last.jump != 0 and abs(jump - last.jump) <= JUMP
    since = last.since if is_same_jump else steady
    believed = math.copysign(max(0.0, abs(last.believed) - FORGIVEN * elapsed), last.believed)
    if abs(believed + jump) <= JUMP:
        return ClockNote(voted, believed=believed + jump)
    if steady - since >= wait:
        return ClockNote(voted)
    return ClockNote(steady, jump, since, believed)


class SiteClock:
    def __init__(
        self,
        readings: Callable[[], Collection[list[float]]],
        recorded: Callable[[], ClockNote | None],
        wait: float,
        counted: Callable[[], Iterable[float]] = tuple,
        keeps_lag: Callable[[], bool] = lambda: True,
    ) -> None:
        """`readings` gives a list for each machine of the site, which is empty if it is silent.

        `recorded` gives the catalog's note, and `wait` is how long a jump is doubted.
        `counted` gives the times for expiry that nodes have counted on from earlier heartbeats.
        `keeps_lag` says whether the catalog's format has room for a note's `lag`.
        """
        self._readings, self._recorded, self._wait = readings, recorded, wait
        self._counted, self._keeps_lag = counted, keeps_lag
        self._last: ClockNote | None = None
        self._last_seen_at = 0.0  # by the monotonic clock
        self._expiry_limit: float | None = None
        self._limited_at = 0.0  # by the monotonic clock

    def now(self) -> float:
        """The time for stamps and new expiries. No wrong clock sets it back by more than JUMP."""
        votes, steady = self._votes()[0], self._steady()
        early, late = statistics.median_low(votes), statistics.median_high(votes)
        if steady is None:
            return late
        if late < steady - JUMP:
            return steady
        # Where half the machines have jumped ahead, the steady time breaks the tie.
        return early if abs(early - steady) <= JUMP < late - steady else late

    def passed_by_most(self) -> float | None:
        """A time that a majority of the machines have passed, or None if too few answer."""
        votes, machines = self._votes()
        return sorted(votes, reverse=True)[machines // 2] if len(votes) > machines // 2 else None

    def is_split(self) -> bool:
        """Whether no majority of the machines shows about one time."""
        votes, machines = self._votes()
        return all(sum(abs(one - own) <= JUMP for one in votes) <= machines // 2 for own in votes)

    def judged(self) -> ClockNote | None:
        """The note for this moment, or None until there is both a vote and an earlier note."""
        voted, steady = self.passed_by_most(), self._steady()
        if voted is None or steady is None or self._last is None:
            return None
        wait = math.inf if self._last.jump and self.is_split() else self._wait
        note = judge_vote(self._last, steady - self._last.time, voted, wait)
        self._move_expiry_limit(note)
        if self._expiry_limit is None or not self._keeps_lag():
            return note
        return replace(note, lag=note.time - self._expiry_limit)

    def surely_passed(self) -> float | None:
        """The time by which fields may expire: the vote, but without what a jump has added."""
        if (note := self.judged()) is None:
            return None
        return min(note.time + min(note.jump, 0.0), self._expiry_limit or math.inf)

    def expiry_limit(self) -> float | None:
        """The latest time by which fields may expire now, for nodes to count on from."""
        if self._expiry_limit is None:
            return None
        return self._expiry_limit + runtime().monotonic() - self._limited_at

    def note_due(self) -> ClockNote | None:
        """Returns a note if the last one is old, or if a jump has begun, changed or ended."""
        note, last = self.judged(), self._last
        if note is None or last is None:
            voted = self.passed_by_most()
            return None if voted is None else self.stamped(ClockNote(voted))
        is_old = abs(note.time - last.time) > NOTE_EVERY
        would_lose_lag = not self._keeps_lag() and note.time - (self._expiry_limit or 0) > SLIGHT
        is_due = note.since != last.since or (is_old and not would_lose_lag)
        return self.stamped(note) if is_due else None

    def stamped(self, note: ClockNote) -> ClockNote:
        """The note as it is recorded, so that a gateway on this machine can tell its age."""
        if not self._keeps_lag():
            return note
        return replace(note, boot=runtime().boot(), uptime=runtime().monotonic())

    def count_from(self, note: ClockNote) -> None:
        self._last, self._last_seen_at = note, runtime().monotonic()

    def _move_expiry_limit(self, note: ClockNote) -> None:
        """It follows the monotonic clock, and leaps only once a jump has been accepted."""
        assert self._last
        now = runtime().monotonic()
        steady = self._last.time + (now - self._last_seen_at)
        has_waited = note == ClockNote(note.time) and abs(note.time - steady) > JUMP
        noted = note.time if has_waited else steady - self._last.lag
        elapsed, self._limited_at = now - self._limited_at, now
        if self._expiry_limit is None:
            counted, elapsed = self._first_count(noted, note.time), 0.0
        else:
            counted = self._expiry_limit + elapsed
        if not -JUMP <= noted - counted <= (SLIGHT if self._keeps_lag() else JUMP):
            counted = noted
        self._expiry_limit = max(counted, min(note.time, counted + CATCH_UP * elapsed))

    def _first_count(self, noted: float, voted: float) -> float:
        """The vote is believed only a little beyond it, and hardly at all if the count is exact."""
        assert self._last
        counts = list(self._counted())
        if self._last.boot and self._last.boot == runtime().boot():
            counts = counts or [noted + max(0.0, self._last_seen_at - self._last.uptime)]
        counted = max(counts, default=noted)
        believed = COUNT_ERROR if counts and self._keeps_lag() else SLIGHT
        return voted if -SLIGHT <= voted - counted <= believed else counted

    def _steady(self) -> float | None:
        """It is never ahead of the true time if the note was not, since the note is in the past."""
        if (note := self._recorded()) and note != self._last:
            self.count_from(note)
        if self._last is None:
            return None
        return self._last.time + (runtime().monotonic() - self._last_seen_at)

    def _votes(self) -> tuple[list[float], int]:
        """Returns a time for each machine that answers, and the number of all machines."""
        machines = self._readings()
        return [statistics.median_low(own) for own in machines if own], len(machines)
