"""A writer's options, as the HTTP API spells them."""

from collections.abc import Mapping
from datetime import UTC, date, datetime, timedelta
from typing import Any

from cubelake.client.inputs.requests import schedule_text
from cubelake.client.net.gateways import target
from cubelake.errors import BadRequest

Expiry = str | date | timedelta


def as_texts(overrides: Mapping[str, Any] | None) -> dict[str, str]:
    return {str(key): str(value) for key, value in (overrides or {}).items()}


def expiry_text(expires: Expiry) -> str:
    if isinstance(expires, timedelta):
        return f"{round(expires.total_seconds())}s"
    if isinstance(expires, datetime):  # a naive one is local time, as datetime.now() gives
        return expires.astimezone(UTC).isoformat()
    return str(expires)


def ingest_target(
    site: str,
    mode: str,
    stream: str | None,
    expires: Expiry | None,
    overrides: Mapping[str, str],
    supersede: bool,
    project: str | None,
    part: int | None,
    of: int | None,
    schedule: Any,
) -> str:
    if (part is None) != (of is None):
        raise BadRequest("part= and of= go together")
    return target(
        "/v1/ingest",
        site=site,
        mode=mode,
        stream=stream,
        expires=None if expires is None else expiry_text(expires),
        set=[f"{key}={value}" for key, value in overrides.items()],
        part=part,
        of=of,
        project=project,
        supersede="true" if supersede else None,
        schedule=None if schedule is None else schedule_text(schedule),
    )
