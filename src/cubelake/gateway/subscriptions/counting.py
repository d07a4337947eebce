"""Finds where a subscriber stands that gives only how many changes it has heard. No I/O.

The changes are counted again in the order in which they would be told now. That is refused if the
subscriber may have heard them in another, or only some events of the last, or changes that a
rescue has lost.
"""

import math
from collections.abc import Collection, Mapping

from cubelake.errors import BadRequest, Conflict
from cubelake.gateway.subscriptions.calls import Entry, Looked
from cubelake.gateway.subscriptions.merging import Change, Silence, changes, move
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import Log

SIDE_BY_SIDE = (
    "several sites have written this run, not clearly one after another, so a sequence does not say"
    " what was heard: resume with the `position` of an event"
)


class Count:
    def __init__(self, sequence: int) -> None:
        self._sequence = sequence
        self.position = Position()  # It goes on past the sequence, to check the order.
        self.found: Position | None = None
        self._heard_by: dict[tuple[str, str], float] = {}  # by log: when its heard were all saved

    def go_on(self, logs: list[Log]) -> bool:
        """Counts the changes that the sites have sent. Returns whether `found` is certain."""
        for change in changes(logs, self.position, Silence(), exchanged=True):
            log, entry = change.log, change.log.entries[0]
            if change.counts and not self.found:
                self._check_none_lost(log, logs)
            if not self.found and change.told and change.told.is_side_by_side(log, entry):
                raise BadRequest(SIDE_BY_SIDE)
            if change.counts and not _gives_way(entry):
                if not self.found:
                    self._note_heard(log, entry)
                elif self._may_be_earlier(log, entry):
                    raise BadRequest(SIDE_BY_SIDE)
            list(move(self.position, change))
            if not self.found and self.position.sequence == self._sequence:
                self.found = Position.parse(self.position.text())
                check_single(change, self.found)
            if self.found and not any(map(self._may_have_earlier, logs)):
                return True
        return bool(self.found) and all(log.is_heard for log in logs)

    def _check_none_lost(self, log: Log, logs: list[Log]) -> None:
        """Raises if the log's next change may have the sequence of one that a rescue lost."""
        for ended in (other for other in logs if other.source.terminated):
            is_past = ended.heard.after >= ended.last_before_rescue
            if is_past or (ended.site == log.site and not log.source.terminated):
                raise lost_in_rescue(ended.site, self._sequence, self.position.sequence)

    def _note_heard(self, log: Log, entry: Entry) -> None:
        """No change of a log was counted before the selector came to fit that log."""
        known = self._heard_by.get(log.place, log.source.fitted_by)
        self._heard_by[log.place] = max(known, entry.saved_by or math.inf)

    def _may_have_earlier(self, log: Log) -> bool:
        is_next = log.entries and log.entries[0].number == log.heard.after + 1
        return not log.is_heard and self._may_be_earlier(log, log.entries[0] if is_next else None)

    def _may_be_earlier(self, log: Log, entry: Entry | None) -> bool:
        """Whether an unheard change may have been saved before one that another log has told."""
        earliest = (entry.saved_at if entry else None) or log.source.began or 0.0
        place = log.site, log.source.name
        return any(earliest < by for other, by in self._heard_by.items() if other != place)


def lost_in_rescue(site: str, sequence: int, last_sure: int) -> Conflict:
    return Conflict(
        f"a rescue of {site} may have lost steps of this run, so {sequence} may now be the"
        f" sequence of another: resume with the `position` of an event, or with {last_sure}"
    )


def check_none_left(logs: list[Log], sites: Collection[str], looks: Mapping[str, Looked]) -> None:
    """Raises if a site that had the run has been removed, or has lost what others have copied."""
    gone = {site for log in logs for site in log.source.written_at if site not in sites}
    for site, era in (origin for log in logs for origin in log.source.origin_eras):
        if (looked := looks.get(site)) and looked.eras and era not in looked.eras:
            gone.add(site)
    if gone:
        raise Conflict(
            f"{min(gone)} has left the lake or lost its log of this run, so the run's changes can"
            " no longer be counted: resume with the `position` of an event"
        )


def check_single(change: Change, end: Position) -> None:
    """Raises if the change is told as several events. `end` is the position after them."""
    if change.events[1:]:
        raise BadRequest(
            f"{len(change.events)} events have the sequence {end.sequence}, so it does not say"
            f" which were heard: resume with the `position` of an event, with {end.sequence - 1}"
            f" to hear them all again, or with {end.text()} if you have them all"
        )


def _gives_way(entry: Entry) -> bool:
    """Such a withdrawal is told beside what replaces it, whenever its site made it."""
    return entry.kind == "withdrawn" and entry.rivalled
