"""The catalog's rows for steps that arrive in parts."""

from typing import NamedTuple

import msgspec

from cubelake.catalog.records import StagePart


class Staged(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    begun: float
    parts: dict[int, StagePart]


class JobSeen(NamedTuple):
    """The entries that staged a job's first and last parts, and that saved its first step."""

    first: int
    last: int
    first_step: int = 0
