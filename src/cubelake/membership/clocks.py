"""What time it is at a site whose machines may have wrong clocks. No I/O.

Each machine has one vote, however many processes it runs, so a minority cannot move the time.
A majority can still be wrong together, and a small site may have no majority to spare. So the
catalog notes the time every few seconds, and gateways count on from that note by their monotonic
clocks. This count is the *steady time*. A vote that is far from it is a *jump*, and nothing
expires because of a jump until an operator accepts it.
A smaller step forwards reaches expiry only little by little, and its last minute never does.
A gateway that starts takes the time for expiry from the nodes, which count it on, or else from
the note. The monotonic clock tells the note's age until the machine that wrote it reboots. After
that the outage counts as such a step: nothing at the site tells it from clocks that are wrong.
Other sites can, since they have counted on. So their times for expiry end the delay, but never
their clocks, which may share a wrong time server.
"""

import math
import statistics
from collections.abc import Callable, Collection, Iterable

import msgspec
from msgspec.structs import replace

from cubelake.runtime import runtime

JUMP = 3600.0  # A smaller difference is believed at once, except for expiry.
NOTE_EVERY = 20.0  # often, since a note's age looks like an outage
FIRST_NOTE_AFTER = 5.0  # so that a gateway which can tell the last note's age reads it first
FORGIVEN = 0.1  # Small jumps add up, and each second takes this much off their sum.
MARGIN = 60.0  # Expiry catches up with a step forwards only until it is this far behind.
COUNT_ERROR = 2.0  # A node's count falls behind by the time that heartbeats take.
CATCH_UP = 0.01  # What the time for expiry may gain each second. A step of JUMP takes four days.


class ClockNote(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The time that the site believed when this was written."""

    time: float
    jump: float = 0.0  # how far the vote was ahead of it, if the vote was in doubt
    since: float = 0.0  # the steady time at which that jump was first seen
    believed: float = 0.0  # the sum of the small jumps that were believed lately
    lag: float = 0.0  # how far the time for expiry was behind `time`
    boot: str = ""  # of the writer's machine
    uptime: float = 0.0  # its monotonic clock


def judge_vote(last: ClockNote, elapsed: float, voted: float) -> ClockNote:
    """Returns the note for now, given the last one and the seconds since it was written."""
    steady = last.time + elapsed
    jump = voted - steady
    is_same_jump = last.jump != 0 and abs(jump - last.jump) <= JUMP
    since = last.since if is_same_jump else steady
    believed = math.copysign(max(0.0, abs(last.believed) - FORGIVEN * elapsed), last.believed)
    if abs(believed + jump) <= JUMP:
        return ClockNote(voted, believed=believed + jump)
    return ClockNote(steady, jump, since, believed)


class SiteClock:
    def __init__(
        self,
        readings: Callable[[], Collection[list[float]]],
        recorded: Callable[[], ClockNote | None],
        counted: Callable[[], Iterable[float]] = tuple,
    ) -> None:
        """`readings` gives a list for each machine of the site, which is empty if it is silent.

        `recorded` gives the catalog's note.
        `counted` gives the times for expiry that nodes have counted on from earlier heartbeats.
        """
        self._readings, self._recorded, self._counted = readings, recorded, counted
        self._last: ClockNote | None = None
        self._last_seen_at = 0.0  # by the monotonic clock
        self._expiry_limit: float | None = None
        self._limited_at = self._quiet_until = 0.0  # by the monotonic clock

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
        note = judge_vote(self._last, steady - self._last.time, voted)
        self._move_expiry_limit(note)
        if self._expiry_limit is None:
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
        is_old = abs(note.time - last.time) > NOTE_EVERY or last.boot != runtime().boot()
        is_due = note.since != last.since or (is_old and runtime().monotonic() >= self._quiet_until)
        return self.stamped(note) if is_due else None

    def borne_out(self, elsewhere: Collection[float | None]) -> ClockNote | None:
        """Returns a note that ends expiry's delay, as far as most other sites have come too.

        `elsewhere` has each other site's time for expiry, or None if that site is silent.
        """
        heard = sorted((one for one in elsewhere if one is not None), reverse=True)
        voted, own = self.passed_by_most(), self.surely_passed()
        if voted is None or own is None or len(heard) <= len(elsewhere) // 2:
            return None
        passed = min(voted, heard[len(elsewhere) // 2])
        if passed - own <= COUNT_ERROR or voted - passed > JUMP or self.is_split():
            return None
        return self.stamped(ClockNote(voted, lag=voted - passed))

    def stamped(self, note: ClockNote) -> ClockNote:
        """The note as it is recorded, so that a gateway on this machine can tell its age."""
        return replace(note, boot=runtime().boot(), uptime=runtime().monotonic())

    def _move_expiry_limit(self, note: ClockNote) -> None:
        """It follows the monotonic clock, and leaps only once a jump has been accepted."""
        assert self._last
        now = runtime().monotonic()
        noted = self._last.time + (now - self._last_seen_at) - self._last.lag
        elapsed, self._limited_at = now - self._limited_at, now
        if self._expiry_limit is None:
            counted, elapsed = self._first_count(noted, note.time), 0.0
            self._quiet_until = now + FIRST_NOTE_AFTER * (counted < note.time - COUNT_ERROR)
        else:
            counted = self._expiry_limit + elapsed
        if not -JUMP <= noted - counted <= 0:
            counted = noted
        goal = note.time if note.time - counted <= COUNT_ERROR else note.time - MARGIN
        self._expiry_limit = max(counted, min(goal, counted + CATCH_UP * elapsed))

    def _first_count(self, noted: float, voted: float) -> float:
        """The vote is believed only where a count that never stopped bears it out."""
        assert self._last
        counts = list(self._counted())
        if self._last.boot and self._last.boot == runtime().boot():
            counts.append(noted + max(0.0, self._last_seen_at - self._last.uptime))
        counted = max(counts, default=noted)
        return voted if -MARGIN <= voted - counted <= (COUNT_ERROR if counts else 0) else counted

    def _steady(self) -> float | None:
        """It is never ahead of the true time if the note was not, since the note is in the past."""
        if (note := self._recorded()) and note != self._last:
            self._last, self._last_seen_at = note, runtime().monotonic()
        if self._last is None:
            return None
        return self._last.time + (runtime().monotonic() - self._last_seen_at)

    def _votes(self) -> tuple[list[float], int]:
        """Returns a time for each machine that answers, and the number of all machines."""
        machines = self._readings()
        votes = [statistics.median_low(own) if own[1:] else own[0] for own in machines if own]
        return votes, len(machines)
