"""What format 4 can hold, so that a site writes no more while it is being upgraded.

A new type needs no entry here, and neither does a new field, which goes last and has a default.
Both then belong to the newest format. A named tuple cannot gain fields.
"""

from typing import Any

import msgspec

from cubelake.protocol.formats import NEWEST_FORMAT, OLDEST_FORMAT

# How many fields each type has, by its name.
# fmt: off
_FIELDS = {
    "Abandon": 3, "AcceptGridFile": 3, "AddFacts": 5, "Anchor": 1, "Append": 9, "BeginEra": 1,
    "BeginStripe": 3, "ClockNote": 7, "Close": 1, "Commit": 18, "Copies": 3, "CopySpacing": 2,
    "CursorPart": 3, "Declare": 2, "Define": 2, "Drain": 2, "Drop": 1, "DropCursor": 3,
    "Edition": 4, "EndNewness": 0, "Enrol": 3, "Enrolled": 3, "Expire": 1, "FieldSelection": 3,
    "Forget": 1, "GridSpec": 4, "Hiding": 9, "Identify": 2, "Identity": 9, "Known": 4, "Lapsed": 5,
    "Learn": 1, "Lengthen": 4, "ListGateways": 2, "MoveCursor": 7, "NoteClock": 1, "NoteEdition": 2,
    "NoteFormat": 2, "NoteInquiry": 3, "NoteRepeat": 7, "NoteRivals": 4, "NoteSent": 2,
    "NoteToken": 2, "NoteWriter": 2, "Open": 3, "Ownership": 3, "Place": 4, "Publish": 1,
    "Redeclared": 3, "Relabel": 4, "Relabelling": 3, "Rescheduled": 4, "Restart": 9, "Restarted": 4,
    "Retire": 1, "Revoke": 1, "RunRecord": 11, "Seal": 9, "SetQuota": 2, "SimulationRow": 10,
    "StagePart": 14, "Staged": 2, "Stream": 32, "Stripe": 9, "Upgrade": 1, "Variable": 7,
    "Volume": 10, "Withdraw": 3, "Withdrawal": 9,
}
_TABLES = (
    "format", "lake", "site", "disks", "gateways", "retired", "editions", "is_new", "may_lack_runs",
    "found", "clock", "anchored", "eras", "rescued", "packed_at", "variables", "reshaped", "grids",
    "streams", "simulations", "restarts", "writers", "rivals", "quotas", "intake", "intake_since",
    "forgotten", "volumes", "next_volume", "staged", "uploads", "mixable", "cursors", "own_cursors",
    "unread", "outdated", "staged_by_older", "draining", "revoked", "tokens", "runs",
    "runs_changed", "grid_files", "heeded", "last_stamp", "jobs", "makers", "lapsed", "sent",
    "given_up", "inquiries", "redeclared", "repeats", "formats", "format_before", "rescheduled",
    "discarded", "spaced",
)
# fmt: on


def format_needed(record: Any) -> int:
    """Returns the oldest format that is served and whose readers would miss nothing of it."""
    return OLDEST_FORMAT if _fits(record) else NEWEST_FORMAT


def _fits(value: Any) -> bool:
    if isinstance(value, dict):
        value = list(value.values())
    if isinstance(value, list | tuple | set | frozenset):
        return all(map(_fits, value))
    if not isinstance(value, msgspec.Struct):
        return True
    known = _FIELDS.get(type(value).__name__)
    if known is None:
        return False
    fields = msgspec.structs.astuple(value)
    later_fields_unset = len(fields) == known or value == type(value)(*fields[:known])
    return later_fields_unset and _fits(fields[:known])


def as_written_in(version: int, value: Any) -> Any:
    """Returns records or tables without the later fields, which that format's readers refuse."""
    return value if version >= NEWEST_FORMAT else _trimmed(value)


def _trimmed(value: Any) -> Any:
    if isinstance(value, list | tuple | set | frozenset):
        return [_trimmed(item) for item in value]
    if isinstance(value, dict):
        return {key: _trimmed(item) for key, item in value.items()}
    if not isinstance(value, msgspec.Struct):
        return value
    name, config = type(value).__name__, value.__struct_config__
    fields = dict(zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True))
    known = _TABLES if name == "Tables" else list(fields)[: _FIELDS.get(name)]
    kept = {field: _trimmed(fields[field]) for field in known}
    if not config.array_like:
        return kept
    return [*kept.values()] if config.tag is None else [config.tag, *kept.values()]
