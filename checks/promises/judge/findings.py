"""What the judge can hold against a lake."""

from enum import StrEnum
from typing import NamedTuple


class Promise(StrEnum):
    SAVED = "saved"
    EXACT = "exact"
    SNAPSHOT = "snapshot"
    EXACTLY_ONCE = "exactly once"
    NEVER_SILENT = "never silently incomplete"
    EXPIRY = "expiry"  # steps do expire, for good, and their space comes back
    ACCESS = "access"  # a token works at every site until it is revoked, and then never again
    PROGRESS = "progress"  # no hang, crash or unexplained error, and work gets done


Breach = tuple[Promise, str, object]  # the promise, its rule, and what broke it


class Finding(NamedTuple):
    promise: Promise
    rule: str  # the same for every finding of its sort
    detail: str
    at: float | None = None
