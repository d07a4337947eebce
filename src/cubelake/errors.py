"""Every error that a caller can meet, sorted by whose fault it is, with its HTTP status."""

from typing import Any, ClassVar

import msgspec


class Missing(msgspec.Struct, frozen=True):
    """Keys that were asked for and not delivered.

    Values of `key` may be MARS lists and ranges. `count` is None when the keys
    are unknown and `key` is the selector that an unreachable site did not answer.
    """

    key: dict[str, str]
    reason: str  # absent, expired, withdrawn, superseded, lost, unreachable, mixed, incomplete
    count: int | None = None
    site: str | None = None
    note: str | None = None  # why, in a person's words

    def __str__(self) -> str:
        where = f" ({self.site})" if self.site else ""
        note = f" ({self.note})" if self.note else ""
        return f"{self.reason}{where}: " + ",".join(f"{k}={v}" for k, v in self.key.items()) + note


class Problem(msgspec.Struct, omit_defaults=True):
    """An error as it travels: in an HTTP body, an answer frame or a call's reply."""

    error: str
    message: str
    retry_after: float | None = None
    missing: list[Missing] = []


class CubelakeError(Exception):
    status: ClassVar[int] = 500
    code: ClassVar[str] = "internal"
    request_id: str | None = None  # in a client: under which the lake has logged the request
    _by_code: ClassVar[dict[str, type["CubelakeError"]]] = {}

    def __init__(
        self,
        message: str,
        *,
        retry_after: float | None = None,
        missing: list[Missing] | None = None,
    ) -> None:
        super().__init__(message)
        self.retry_after = retry_after
        self.missing = missing or []

    def __init_subclass__(cls, **kwargs: Any) -> None:
        super().__init_subclass__(**kwargs)
        cls._by_code.setdefault(cls.code, cls)

    def to_problem(self) -> Problem:
        return Problem(self.code, str(self), self.retry_after, self.missing)

    @classmethod
    def from_problem(cls, problem: Problem) -> "CubelakeError":
        known = problem.error != CubelakeError.code
        kind = cls._by_code.get(problem.error, CubelakeError) if known else CubelakeError
        return kind(problem.message, retry_after=problem.retry_after, missing=problem.missing)


class BadRequest(CubelakeError):
    """The request cannot be understood, or is ambiguous."""

    status, code = 400, "bad_request"


class BadGrib(CubelakeError):
    """The bytes are not whole, valid GRIB."""

    status, code = 400, "bad_grib"


class Unauthorized(CubelakeError):
    """No valid token."""

    status, code = 401, "unauthorized"


class Forbidden(CubelakeError):
    """The token's role, site or projects do not allow this."""

    status, code = 403, "forbidden"


class NotFound(CubelakeError):
    """No such stream, node or result."""

    status, code = 404, "not_found"


class Conflict(CubelakeError):
    """Different bytes for a saved key, or a step that a stream cannot append."""

    status, code = 409, "conflict"


class Incomplete(CubelakeError):
    """Something asked for cannot be delivered. `missing` lists it."""

    status, code = 409, "incomplete"


class TooLarge(CubelakeError):
    """Past a stated limit."""

    status, code = 413, "too_large"


class Outgrown(TooLarge):
    """Within and between gateways: the work must start again, in the turn of a larger size."""

    code = "outgrown"


class Overloaded(CubelakeError):
    """Too much is being asked at once. `retry_after` says when to come back."""

    status, code = 429, "overloaded"


class GatewayBusy(Overloaded):
    """Only for a client that has offered to try another gateway of the site."""

    code = "gateway_busy"


class Unavailable(CubelakeError):
    """A needed process cannot be reached. Sending the same thing again is safe."""

    status, code = 503, "unavailable"


class NodesSilent(Unavailable):
    """Between gateways: the site answers, but the nodes that hold some fields do not."""

    code = "nodes_silent"


class PeerBug(Unavailable):
    """Another server's handler failed. Its copies may be tried, and failing that it is a 500."""

    status, code = 500, "internal"


class StorageFull(CubelakeError):
    """Too few nodes have room for the copies."""

    status, code = 507, "storage_full"


class OverQuota(StorageFull):
    """The project has used up what it may keep at the site."""

    code = "over_quota"
