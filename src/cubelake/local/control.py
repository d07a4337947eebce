"""One call to one chosen gateway, with no retry and no failover, unlike the client."""

import http.client
import ssl
from pathlib import Path
from typing import Any

import msgspec

from cubelake.config import GatewayConfig, LakeConfig
from cubelake.errors import CubelakeError, Problem, Unavailable


def call_gateway(*arguments: Any, **options: Any) -> Any:
    """As `fetch_from_gateway`, for a reply in JSON."""
    content = fetch_from_gateway(*arguments, **options)
    return msgspec.json.decode(content) if content else None


def fetch_from_gateway(
    config: LakeConfig,
    gateway: GatewayConfig,
    method: str,
    path: str,
    body: Any = None,
    *,
    token: str | None = None,
    timeout: float = 20,
) -> bytes:
    connection = http.client.HTTPConnection(gateway.host, gateway.port, timeout)
    if config.tls:
        trust = ssl.create_default_context(cafile=Path(config.tls.folder, "ca.pem"))
        connection = http.client.HTTPSConnection(
            gateway.host, gateway.port, timeout=timeout, context=trust
        )
    headers = {"Content-Type": "application/json"}
    if token:
        headers["Authorization"] = f"Bearer {token}"
    try:
        connection.request(
            method, path, None if body is None else msgspec.json.encode(body), headers
        )
        response = connection.getresponse()
        content = response.read()
        if response.status >= 400:
            raise CubelakeError.from_problem(msgspec.json.decode(content, type=Problem))
        return content
    except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
        raise Unavailable(f"{gateway.name} gave no answer to {path}: {error}") from error
    finally:
        connection.close()
