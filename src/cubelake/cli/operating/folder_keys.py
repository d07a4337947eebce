"""Calls to a gateway that has no working catalog, and so cannot check a token."""

from pathlib import Path
from typing import Any

from msgspec.structs import replace

from cubelake.config import GatewayConfig, LakeConfig, TlsConfig
from cubelake.local.control import call_gateway
from cubelake.protocol.operations import MoveOrder, ResumeOrder
from cubelake.security.keys import derive


def with_folders_keys(config: LakeConfig, folder: Path) -> LakeConfig:
    return replace(config, tls=config.tls and TlsConfig(folder=str(folder / "tls")))


def send_order(
    config: LakeConfig,
    folder: Path,
    gateway: GatewayConfig,
    path: str,
    order: MoveOrder | ResumeOrder,
    wait: float,
) -> Any:
    """Proves that the caller has the lake's secret, by a key that is good for this order alone."""
    label = order.label(config.locate(gateway.name).site)
    key = derive((folder / "secret").read_bytes().strip(), label).hex()
    config = with_folders_keys(config, folder)
    return call_gateway(config, gateway, "POST", path, order, token=key, timeout=wait)
