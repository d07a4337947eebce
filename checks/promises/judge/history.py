"""The record, and what follows from it for each step. Expiry is worked out here, not asked."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TypeVar

from checks.promises import record
from checks.promises.judge.oracle import Oracle
from checks.promises.record import Key, Stream, digest

E = TypeVar("E", bound=record.Entry)
CLOCK_TOLERANCE = 1.0  # between the workload's clock and a site's right ones
REPAIR_WITHIN = 20.0
AFTERSHOCK = 20.0  # seconds after a fault in which a request may still have to start over


@dataclass(eq=False)
class Step:
    stream: Stream
    sequence: int
    parts_sent: dict[int, float] = field(default_factory=dict)  # when each was first sent
    sent: float = math.inf  # from when all its bytes had been offered
    visible: float = math.inf  # from when it had been acknowledged, announced or read
    kept_until: float = -math.inf  # the latest expiry that was promised
    longest_lifetime: float = 0.0  # that was ever asked for, whether or not it was granted
    seen_expired: float = math.inf
    sent_anew: float = math.inf  # in another upload, though the first may have come and gone
    promises: list[tuple[float, float]] = field(default_factory=list)  # when, and which expiry
    is_rewritten: bool = False  # Other bytes were offered, and by then it may have expired.
    later_lives: list[tuple[float, float]] = field(default_factory=list)  # saved anew, and until

    def is_back(self, since: float, until: float) -> bool:
        """It was saved anew before this time, and promised for longer."""
        return any(at < since and until + CLOCK_TOLERANCE < end for at, end in self.later_lives)

    @property
    def first_sent(self) -> float:
        return min(self.parts_sent.values(), default=math.inf)

    def may_have_expired(self, at: float) -> bool:
        return self.sent < at and self.kept_until < at + CLOCK_TOLERANCE

    def promise(self, at: float, expiry: float) -> None:
        self.kept_until = max(self.kept_until, expiry)
        self.promises.append((at, expiry))

    def __str__(self) -> str:
        return f"step {self.sequence} of stream {self.stream.id} at {self.stream.site}"


@dataclass
class Life:
    """One saving of a step. It has a sequence of its own, which its receipts state."""

    day: int
    saved: float  # when it was first acknowledged
    kept_until: float = -math.inf


class History:
    def __init__(self, entries: Iterable[record.Entry]) -> None:
        self._entries: dict[type, list] = defaultdict(list)
        for entry in entries:
            self._entries[type(entry)].append(entry)
        for kind, some in self._entries.items():
            if issubclass(kind, record.Call):  # so the order of the record decides nothing
                some.sort(key=lambda call: (call.end, call.start))
        (self.run,) = self.all(record.Run)
        self.oracle = Oracle()
        self.streams = {stream.id: stream for stream in self.all(Stream)}
        self._generations_of_pairs = {s.generation for s in self.all(Stream) if s.gridspec}
        self.messages = {digest(message.grib): message for message in self.all(record.Message)}
        self.genuine = {m.key: m for m in self.messages.values() if not m.decoy}
        self._lost_at = {key: loss.at for loss in self.all(record.Loss) for key in loss.keys}
        self.steps: dict[tuple[int, int], Step] = {}  # by stream and sequence
        self.step_of: dict[Key, Step] = {}
        self.generations: dict[int, list[Key]] = defaultdict(list)
        for key, message in self.genuine.items():
            stream = self.streams[message.stream]
            self.step_of[key] = self.step(stream.id, key.day - stream.first_day + 1)
            self.generations[key.generation].append(key)
        self._first_uploads: dict[tuple[Step, int], record.Write] = {}  # by step and part
        # All sends first: the part that commits a step can be answered before the other parts.
        for write in sorted(self.all(record.Write), key=lambda write: write.start):
            self._note_send(write)
        # Streams in which a step expired before it was sent anew, and so was announced again.
        self.saved_twice: set[int] = set()
        self.lives: dict[tuple[int, int], Life] = {}  # by stream and sequence
        for write in self.all(record.Write):
            self._note_resend(write)
            self._note_receipt(write)
        unanswered = (step for step in self.steps.values() if step.visible == math.inf)
        self.saved_twice |= {step.stream.id for step in unanswered if step.sent_anew < math.inf}
        for extension in self.all(record.Extend):
            self._note_extension(extension)
        for listen in self.all(record.Listen):
            for event in listen.events:
                self._note_sighting(self.step_announced(listen.stream, event), event.at)
        for read in self.all(record.Read):
            for step in {self.step_of.get(key) for key, _ in self.delivered(read)}:
                self._note_sighting(step, read.end)

    def all(self, kind: type[E]) -> list[E]:
        return self._entries[kind]

    def calls(self) -> list[record.Call]:
        kinds = [kind for kind in self._entries if issubclass(kind, record.Call)]
        return [call for kind in kinds for call in self._entries[kind]]

    def step(self, stream: int, sequence: int) -> Step:
        if (stream, sequence) not in self.steps:
            self.steps[stream, sequence] = Step(self.streams[stream], sequence)
        return self.steps[stream, sequence]

    def step_announced(self, stream: int, event: record.Heard) -> Step:
        """Once a step has been saved twice, only its day says which it is."""
        by_day = event.day - self.streams[stream].first_day + 1
        return self.step(stream, by_day if stream in self.saved_twice else event.sequence)

    def saved_again(self, stream: int, event: record.Heard) -> float:
        """When the event's step was acknowledged anew, which shows that it had expired."""
        later = (
            life.saved
            for (own, sequence), life in self.lives.items()
            if (own, life.day) == (stream, event.day) and sequence > event.sequence
        )
        return min(later, default=math.inf)

    def delivered(self, read: record.Read) -> list[tuple[Key, int]]:
        """A downloaded message has the key under which its very bytes were sent, if they were.

        Where a key has two versions, the values tell which was extracted.
        """
        if read.verb == "download":
            return [(m.key if (m := self.messages.get(d)) else key, d) for key, d in read.fields]
        if not self.has_rivals(read.selection):
            return read.fields
        return [(self._version_cut(read, key, found), found) for key, found in read.fields]

    def asked(self, selection: record.Selection) -> dict[Key, Step]:
        """Every field that was ever made and fits."""
        axes = selection.axes()
        return {
            key: step
            for key in self.generations[selection.generation]
            if key.is_within(axes)
            and selection.site in (None, (step := self.step_of[key]).stream.site)
            and selection.gridspec in (None, step.stream.gridspec)
        }

    def may_be_lost(self, key: Key, call: record.Call) -> bool:
        """Its copies were destroyed, and its step was not acknowledged again before the call."""
        return self._lost_at.get(key, math.inf) < call.end and call.start < self.resent(key)[0]

    def resent(self, key: Key) -> tuple[float, str | None]:
        """When a lost field's step was first acknowledged again, and with which status."""
        step = self.step_of[key]
        for write in self.all(record.Write):
            same = (write.stream, write.sequences) == (step.stream.id, [step.sequence])
            if same and write.receipt and write.start > self._lost_at[key]:
                return write.end, write.receipt[0].status
        return math.inf, None

    def may_be_back(self, step: Step, at: float) -> bool:
        """New bytes for expired keys are saved, and so are the same bytes in a new upload."""
        return step.sent_anew < at and step.stream.id in self.saved_twice

    def other_digests(self, read: record.Read, key: Key) -> list[int]:
        """Of the other bytes that may have been saved for a key after it had expired."""
        if not self.step_of[key].is_rewritten:
            return []
        decoys = [m.grib for m in self.messages.values() if m.decoy and m.key == key]
        if read.verb == "download":
            return [digest(decoys[-1])] if decoys else []
        return self.oracle.digests(decoys[-1:], read.request["feature"], read.request.get("reduce"))

    def moved_to_another_grid(self, step: Step, beside: Key, by: float) -> Key | None:
        """The field that was changed when the expired step was saved anew, if that had begun `by`
        then and put it on another grid than that of the unchanged field `beside`.
        """
        if not step.is_rewritten or not any(
            (write.intent, write.stream) == ("conflict", step.stream.id)
            and write.sequences == [step.sequence]
            and write.start < by
            and [saved.status for saved in write.receipt] == ["saved"]
            for write in self.all(record.Write)
        ):
            return None
        keys = step.stream.keys(step.sequence)
        *_, new = (m for m in self.messages.values() if m.decoy and m.key in keys)
        grids = {self.oracle.grid(message.grib) for message in (new, self.genuine[beside])}
        return new.key if new.key != beside and len(grids) == 2 else None

    def has_rivals(self, selection: record.Selection) -> bool:
        return selection.generation in self._generations_of_pairs

    def right_digests(self, read: record.Read, keys: list[Key]) -> list[int]:
        messages = [self.genuine[key].grib for key in keys]
        return self.oracle.digests(messages, read.request["feature"], read.request.get("reduce"))

    def from_wall(self, seconds_since_1970: float) -> float:
        return seconds_since_1970 - self.run.wall_offset

    def is_undisturbed(
        self, call: record.Call, after_fault: float, site: str | None = None
    ) -> bool:
        """By any fault or, with `site`, by one inside that site."""
        faults = self.faults_near(call, after_fault)
        return not any(site is None or fault.may_be_inside(site) for fault in faults)

    def faults_near(self, call: record.Call, after_fault: float) -> list[record.Fault]:
        return [
            fault
            for fault in self.all(record.Fault)
            if fault.start < call.end and call.start < fault.end + after_fault
        ]

    def may_be_parted(self, call: record.Call, one: str, others: Iterable[str]) -> bool:
        """One site from any of the others, while the call ran."""
        faults = self.faults_near(call, AFTERSHOCK)
        return any(fault.may_part(one, other) for other in others for fault in faults)

    def may_not_have_heard(self, one: str, other: str, since: float, until: float) -> bool:
        """From `since` to `until`, the two sites were never clear of a fault that may part them."""
        faults = [fault for fault in self.all(record.Fault) if fault.may_part(one, other)]
        spans = [(fault.start, fault.end + AFTERSHOCK) for fault in faults]
        return not any(
            since <= at <= until and not any(start < at < end for start, end in spans)
            for at in [since, *(end for _, end in spans)]
        )

    def may_hide_fields(self, fault: record.Fault, site: str, sent: float) -> bool:
        """By taking all copies: two of a step that only two nodes saved, or the last of three.

        A disk that was destroyed in an outage may have held one of two, until it is repaired,
        but only of steps that were `sent` by then.
        """
        earlier = [
            one
            for one in self.all(record.Fault)
            if one.destroys and one.may_be_inside(site) and one.start <= fault.start
        ]
        last = max(earlier, key=lambda one: one.start, default=fault)
        struck = len(fault.nodes | last.nodes)
        is_unrepaired = last.outage and sent < last.end and fault.start < last.end + REPAIR_WITHIN
        is_enough = len(fault.nodes) > 1 or struck >= (2 if is_unrepaired else 3)
        return fault.may_be_inside(site) and is_enough and not fault.leaves_calls

    def _version_cut(self, read: record.Read, key: Key, found: int) -> Key:
        rival = key.rival()
        is_rival = rival in self.genuine and self.right_digests(read, [rival]) == [found]
        return rival if is_rival else key

    def _note_send(self, write: record.Write) -> None:
        for sequence in write.sequences:
            step = self.step(write.stream, sequence)
            step.longest_lifetime = max(step.longest_lifetime, write.lifetime)
            if write.intent == "save" and write.part not in step.parts_sent:
                step.parts_sent[write.part] = write.start
                self._first_uploads[step, write.part] = write
                if len(step.parts_sent) == write.parts:
                    step.sent = max(step.parts_sent.values())
                    step.kept_until = min(step.parts_sent.values()) + write.lifetime

    def _note_resend(self, write: record.Write) -> None:
        for sequence in write.sequences if write.intent != "abort" else []:
            step = self.step(write.stream, sequence)
            first = self._first_uploads[step, write.part]
            is_same = write is first or (write.upload and write.upload == first.upload)
            if is_same or write.error == "conflict" or not step.may_have_expired(write.end):
                continue
            step.sent_anew = min(step.sent_anew, write.start)
            step.is_rewritten |= write.intent == "conflict"
            is_unanswered_replay = write.error and step.visible < write.start
            if is_unanswered_replay or write.intent == "conflict":  # No receipt will show it.
                self.saved_twice.add(write.stream)

    def _note_receipt(self, write: record.Write) -> None:
        first_day = self.streams[write.stream].first_day
        for saved in write.receipt if write.intent == "save" else []:
            step = self.step(write.stream, saved.day - first_day + 1)
            if saved.status != "pending":
                self._note_sighting(step, write.end)
            if saved.sequence:
                place = write.stream, saved.sequence
                life = self.lives.setdefault(place, Life(saved.day, write.end))
                if saved.status != "expired" and saved.expires is not None:
                    life.kept_until = max(life.kept_until, self.from_wall(saved.expires))
            renumbered = saved.sequence not in (None, step.sequence)
            if renumbered and step.sent_anew < write.end:
                self.saved_twice.add(write.stream)
                if saved.status != "expired" and saved.expires is not None:
                    step.later_lives.append((write.end, self.from_wall(saved.expires)))
                continue
            if saved.status == "expired":
                step.seen_expired = min(step.seen_expired, write.end)
            elif saved.status != "pending" and saved.expires is not None:
                step.promise(write.end, self.from_wall(saved.expires))

    def _note_extension(self, extension: record.Extend) -> None:
        for sequence in extension.sequences:
            step = self.step(extension.stream, sequence)
            step.longest_lifetime = max(step.longest_lifetime, extension.lifetime)
            surely_alive = not step.may_have_expired(extension.end)
            was_alive = surely_alive or step.is_back(extension.start, extension.end)
            if extension.error not in (None, "incomplete") or (extension.expired and not was_alive):
                continue
            until = extension.start + extension.lifetime
            if surely_alive or extension.end < step.sent_anew:
                step.promise(extension.end, until)
            else:  # It may have been gone before.
                step.later_lives.append((extension.end, until))

    def _note_sighting(self, step: Step | None, at: float) -> None:
        if step and step.sent < at:
            step.visible = min(step.visible, at)
