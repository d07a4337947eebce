"""What the catalog's older formats can hold, so that a site writes no more until it has moved on.

A new type needs no entry here, and neither does a new field, which goes last and has a default.
Both then belong to the newest format.
"""

from typing import Any

import msgspec

from cubelake.protocol.formats import NEWEST_FORMAT, OLDEST_FORMAT

# How many fields each type has, by its name.
# fmt: off
_IN_FORMAT_2 = {
    "Abandon": 2, "Anchor": 1, "Append": 5, "BeginEra": 1, "BeginStripe": 3, "Close": 1,
    "Commit": 11, "Declare": 2, "Define": 2, "Drain": 2, "Drop": 1, "DropCursor": 3, "Enrol": 3,
    "Enrolled": 3, "Expire": 1, "FieldSelection": 3, "Forget": 1, "GridSpec": 4, "Hiding": 6,
    "Identify": 2, "Known": 3, "Lengthen": 4, "ListGateways": 1, "MoveCursor": 6, "NoteRivals": 4,
    "NoteWriter": 2, "Open": 3, "Ownership": 3, "Place": 3, "Publish": 1, "Relabel": 4,
    "Relabelling": 3, "Restart": 9, "Restarted": 4, "Revoke": 1, "Seal": 7, "SetQuota": 2,
    "SimulationRow": 8, "Staged": 2, "StagePart": 9, "Stream": 22, "Stripe": 7, "Upgrade": 1,
    "Variable": 7, "Volume": 10, "Withdraw": 3, "CursorPart": 2,
}
_TABLES_IN_FORMAT_2 = (
    "format", "lake", "site", "disks", "gateways", "anchored", "eras", "rescued", "packed_at",
    "variables", "reshaped", "grids", "streams", "simulations", "restarts", "writers", "rivals",
    "quotas", "intake", "intake_since", "forgotten", "volumes", "next_volume", "staged", "uploads",
    "mixable", "cursors", "own_cursors", "unread", "outdated", "staged_by_older", "draining",
    "revoked",
)
_IN_FORMAT_3 = _IN_FORMAT_2 | {
    "AcceptGridFile": 3, "AddFacts": 4, "ClockNote": 4, "Commit": 14, "Copies": 3, "Hiding": 7,
    "Identity": 9, "Known": 4, "Lapsed": 5, "Learn": 1, "ListGateways": 2, "NoteClock": 1,
    "NoteToken": 2, "Retire": 1, "RunRecord": 11, "Seal": 9, "SimulationRow": 10, "StagePart": 13,
    "Stream": 25, "Stripe": 9, "Withdrawal": 9,
}
_TABLES_IN_FORMAT_3 = (
    *_TABLES_IN_FORMAT_2, "retired", "clock", "tokens", "runs", "runs_changed", "grid_files",
    "heeded", "last_stamp", "jobs", "makers", "lapsed",
)
# fmt: on
_FIELDS = {2: _IN_FORMAT_2, 3: _IN_FORMAT_3}
_TABLES = {2: _TABLES_IN_FORMAT_2, 3: _TABLES_IN_FORMAT_3}


def format_needed(record: Any) -> int:
    """Returns the oldest format whose readers would miss nothing of the record."""
    return next((version for version in _FIELDS if _fits(version, record)), NEWEST_FORMAT)


def _fits(version: int, value: Any) -> bool:
    if isinstance(value, dict):
        value = list(value.values())
    if isinstance(value, list | tuple | set | frozenset):
        return all(_fits(version, item) for item in value)
    if not isinstance(value, msgspec.Struct):
        return True
    known = _FIELDS[version].get(type(value).__name__)
    if known is None:
        return False
    fields = msgspec.structs.astuple(value)
    later_fields_unset = len(fields) == known or value == type(value)(*fields[:known])
    return later_fields_unset and _fits(version, fields[:known])


def as_written_in(version: int, value: Any) -> Any:
    """Returns records or tables without the later fields, which that format's readers refuse."""
    return value if version >= NEWEST_FORMAT else _trimmed(max(version, OLDEST_FORMAT), value)


def _trimmed(version: int, value: Any) -> Any:
    if isinstance(value, list | tuple | set | frozenset):
        return [_trimmed(version, item) for item in value]
    if isinstance(value, dict):
        return {key: _trimmed(version, item) for key, item in value.items()}
    if not isinstance(value, msgspec.Struct):
        return value
    name, config = type(value).__name__, value.__struct_config__
    if name == "Tables":
        return {table: _trimmed(version, getattr(value, table)) for table in _TABLES[version]}
    fields = _trimmed(version, msgspec.structs.astuple(value)[: _FIELDS[version].get(name)])
    if not config.array_like:
        return dict(zip(value.__struct_encode_fields__, fields, strict=False))
    return fields if config.tag is None else [config.tag, *fields]
