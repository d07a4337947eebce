"""What format 5 can hold, so that a site writes no more while it is being upgraded.

A new type needs no entry here, and neither does a new field, which goes last and has a default.
Both then belong to the newest format. A named tuple cannot gain fields.
"""

from typing import Any

import msgspec

from cubelake.catalog.records import Upgrade
from cubelake.protocol.formats import NEWEST_FORMAT, OLDEST_FORMAT

# How many fields each type has, by its name.
# fmt: off
_FIELDS = {
    "Abandon": 3, "AcceptGridFile": 3, "Account": 6, "AccountPiece": 5, "AddFacts": 7,
    "AdvanceMaintenance": 2, "Anchor": 1, "Append": 10, "Axis": 2, "BeginEra": 1, "BeginStripe": 3,
    "ClockNote": 7, "Close": 1, "Commit": 22, "Copies": 3, "CopySpacing": 2, "CursorPart": 3,
    "Declare": 2, "Defer": 3, "Define": 2, "Drain": 2, "Drop": 1, "DropCursor": 3,
    "DropSnapshot": 2, "Edition": 4, "EndAccount": 2, "EndMirror": 2, "EndNewness": 0, "Enrol": 3,
    "Enrolled": 3, "Expire": 1, "FieldSelection": 3, "Fields": 4, "FindOverdue": 2, "Forget": 1,
    "GridSpec": 4, "Hiding": 11, "Identify": 2, "Identity": 11, "Keep": 3, "KeepMirrored": 4,
    "KeepSnapshot": 3, "KeyValues": 2, "Known": 4, "Lapsed": 5, "Learn": 5, "Leftover": 6,
    "Lengthen": 4, "Lifetimes": 2, "ListGateways": 2, "Maintenance": 3, "MirrorRow": 7,
    "MoveCursor": 7, "NameHolders": 1, "NoteClock": 1, "NoteEdition": 2, "NoteFormat": 2,
    "NoteInquiry": 3, "NoteMirrored": 1, "NoteRepeat": 7, "NoteRivals": 4, "NoteSameBytes": 2,
    "NoteSent": 2, "NoteToken": 2, "NoteWriter": 2, "Open": 3, "Order": 9, "OrderMirror": 5,
    "Overdue": 3, "Ownership": 3, "Place": 4, "Publish": 1, "Redeclared": 4, "Relabel": 4,
    "Relabelling": 3, "Release": 4, "RelyOnAccount": 6, "Repeats": 1, "Rescheduled": 4,
    "Restart": 9, "RestartRange": 4, "Restarted": 4, "Retire": 1, "Revoke": 1, "RunRecord": 14,
    "SameBytes": 4, "Scope": 10, "Seal": 9, "SetQuota": 2, "SimulationRow": 11, "StagePart": 14,
    "Staged": 2, "Stream": 37, "StreamVersions": 3, "Stripe": 9, "Upgrade": 1, "Variable": 7,
    "Volume": 10, "Window": 1, "Withdraw": 3, "Withdrawal": 9,
}
_TABLES = (
    "format", "lake", "site", "disks", "gateways", "retired", "log_holders", "editions", "is_new",
    "may_lack_runs", "found", "clock", "anchored", "eras", "rescued", "packed_at", "variables",
    "reshaped", "grids", "streams", "simulations", "restarts", "writers", "rivals", "quotas",
    "intake", "intake_since", "forgotten", "volumes", "next_volume", "staged", "uploads", "mixable",
    "cursors", "own_cursors", "unread", "outdated", "staged_by_older", "draining", "revoked",
    "tokens", "runs", "runs_changed", "grid_files", "heeded", "last_stamp", "jobs", "makers",
    "lapsed", "sent", "given_up", "inquiries", "redeclared", "repeats", "formats", "format_before",
    "rescheduled", "discarded", "spaced", "orders_applied", "kept_digests", "spared_in_doubt",
    "kept_snapshots", "mirrors", "maintenance", "accounts", "overdue",
)
# fmt: on


def upgrades_to_serve(stored: int) -> list[Upgrade]:
    """Returns the records that bring a stored site to the oldest format that is served.

    The move to format 5 starts from format 4, which any earlier one reaches in one step.
    """
    return [Upgrade(newer) for newer in range(max(stored + 1, 4), OLDEST_FORMAT + 1)]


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
