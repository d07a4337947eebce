"""A writer's options, as the HTTP API spells them."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from typing import Any, Literal

from cubelake.client.inputs.requests import schedule_text
from cubelake.client.net.gateways import target
from cubelake.errors import BadRequest

Expiry = str | date | timedelta
RANGE_OPTION = "valid_range"  # It is set as keys are, and only the reader of NetCDF takes it.


def as_texts(overrides: Mapping[str, Any] | None) -> dict[str, str]:
    return {str(key): str(value) for key, value in (overrides or {}).items()}


def keys_among(overrides: Mapping[str, Any] | None) -> dict[str, str]:
    return {key: text for key, text in as_texts(overrides).items() if key != RANGE_OPTION}


def attempt_number(attempt: object) -> int:
    """Takes what an upload would, such as the text of a batch system's variable."""
    try:
        return int(str(attempt))
    except ValueError:
        raise BadRequest(f"`attempt` is a whole number, not {attempt!r}") from None


def expiry_text(expires: Expiry) -> str:
    if isinstance(expires, timedelta):
        return f"{round(expires.total_seconds())}s"
    if isinstance(expires, datetime):  # a naive one is local time, as datetime.now() gives
        return expires.astimezone(UTC).isoformat()
    return str(expires)


@dataclass(frozen=True, kw_only=True)
class WriteOptions:
    site: str
    stream: str | None
    expires: Expiry | None
    overrides: Mapping[str, str]
    project: str | None
    part: int | None
    of: int | None
    schedule: Any
    attempt: int | None
    replace: bool = False
    dry_run: bool = False
    has_rescued: bool = False  # fields from a file that a rescue saved
    share: int = 0  # which of the spans of time that are sent side by side

    def target(self, mode: Literal["files", "step"]) -> str:
        if (self.part is None) != (self.of is None):
            raise BadRequest("part= and of= go together")
        switches = {"replace": self.replace, "dry_run": self.dry_run}
        switches["rescued"] = self.has_rescued and self.project is None
        return target(
            "/v1/ingest",
            site=self.site,
            mode=mode,
            stream=self.stream,
            expires=None if self.expires is None else expiry_text(self.expires),
            set=[f"{key}={value}" for key, value in self.overrides.items()],
            part=self.part,
            of=self.of,
            share=self.share or None,
            project=self.project,
            attempt=self.attempt,
            schedule=None if self.schedule is None else schedule_text(self.schedule),
            **{name: "true" for name, is_on in switches.items() if is_on},
        )
