"""A federated climate data lake. Start with `cubelake.connect`."""

from typing import TYPE_CHECKING, Any

from cubelake.errors import (
    BadGrib,
    BadRequest,
    Conflict,
    CubelakeError,
    Forbidden,
    Incomplete,
    Missing,
    NotFound,
    Overloaded,
    OverQuota,
    StorageFull,
    TooLarge,
    Unauthorized,
    Unavailable,
)

if TYPE_CHECKING:
    from cubelake.client import Lake, Result, Timeouts, connect

__all__ = [
    "BadGrib",
    "BadRequest",
    "Conflict",
    "CubelakeError",
    "Forbidden",
    "Incomplete",
    "Lake",
    "Missing",
    "NotFound",
    "OverQuota",
    "Overloaded",
    "Result",
    "StorageFull",
    "Timeouts",
    "TooLarge",
    "Unauthorized",
    "Unavailable",
    "connect",
]


def __getattr__(name: str) -> Any:
    # Every server process imports this package, and none of them needs the client.
    if name in __all__:
        from cubelake import client

        return getattr(client, name)
    raise AttributeError(f"module 'cubelake' has no attribute {name!r}")
