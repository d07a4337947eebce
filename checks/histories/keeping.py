"""The check that needs no model: the lake keeps what it has acknowledged.

A field must be readable at some site until its latest acknowledged expiry, unless a receipt or a
restart's selector has named it. This goes only by the calls and by the lake's own answers.
"""

from typing import Any

from checks.histories.calls import SITES, UPLOADS, Call, Key
from checks.histories.findings import Disagreement
from checks.histories.model import UNREAD, Shown

Field = tuple[Key, int]  # with its version


class Ledger:
    def __init__(self) -> None:
        self._until: dict[Field, int] = {}
        self._named: dict[Field, int] = {}  # These may be hidden, until the next look tells.
        self._restarts: list[Call] = []  # that some site has yet to hear of
        self._cuts: set[frozenset[str]] = set()
        self._seen: Shown = {}
        self._now = 0

    def note(self, call: Call, versions: dict[Key, int], answer: Any) -> None:
        if isinstance(answer, Exception):
            return
        self._now += call.kind in ("wait", "outwait")
        keys = set(call.keys)
        if call.kind in ("cut", "heal"):
            self._cuts = self._cuts | call.links if call.kind == "cut" else self._cuts - call.links
        elif call.kind == "restart":
            self._restarts.append(call)
        elif call.kind == "withdraw" and answer.hidden:
            self._excuse(keys)
        elif call.kind in UPLOADS and all(step.status != "pending" for step in answer.steps):
            if answer.hidden:  # The last part's receipt is also for the other parts.
                same_time = {key for key, _ in self._until if key.day in call.days}
                self._excuse(same_time if call.kind == "part" else keys)
            for field in versions.items():
                self._promise(field, call.expires)
        elif call.kind in ("extend", "copy"):
            sites = [call.site] if call.kind == "extend" and call.site else SITES
            for (site, key), version in self._seen.items():
                is_source = call.kind == "extend" or site != call.site
                if key in keys and site in sites and is_source:
                    for field in self._fields(key, version):
                        self._promise(field, call.expires)

    def check(self, seen: Shown) -> None:
        """A field that was named but can still be read is owed as before."""
        self._seen = seen
        for restart in self._restarts:
            self._excuse(set(restart.keys))
        if not self._cuts:
            self._restarts.clear()
        there = {(key, version) for (_, key), version in seen.items()}
        for field in there & self._named.keys():
            self._promise(field, self._named.pop(field))
        self._named.clear()
        owed = (field for field, until in self._until.items() if until > self._now)
        if lost := [each for each in owed if not {each, (each[0], UNREAD)} & there]:
            raise Disagreement("an acknowledged field is gone", f"key and version: {sorted(lost)}")

    def _fields(self, key: Key, version: int) -> list[Field]:
        """A closed site does not show its version, but it can only have one that is owed."""
        return (
            [each for each in self._until if each[0] == key]
            if version == UNREAD
            else [(key, version)]
        )

    def _promise(self, field: Field, until: int) -> None:
        self._until[field] = max(until, self._until.get(field, 0))

    def _excuse(self, keys: set[Key]) -> None:
        for field in [each for each in self._until if each[0] in keys]:
            self._named[field] = max(self._until.pop(field), self._named.get(field, 0))
