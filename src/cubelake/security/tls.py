"""TLS for a process of the federation, and the rule that keeps plain text on loopback."""

import ipaddress
import ssl
from pathlib import Path
from typing import NamedTuple

from cubelake.config import GatewayConfig, LakeConfig, MemberConfig, NodeConfig
from cubelake.errors import BadRequest


class TlsFiles(NamedTuple):
    """The files with which one process proves itself and checks others."""

    authority: Path
    certificate: Path
    key: Path

    @classmethod
    def of(cls, folder: Path | str, name: str) -> "TlsFiles":
        root = Path(folder)
        return cls(root / "ca.pem", root / f"{name}.pem", root / f"{name}.key")

    def unreadable(self, error: Exception) -> BadRequest:
        return BadRequest(f"cannot load the TLS files {', '.join(map(str, self))}: {error}")


def client_context(config: LakeConfig, name: str) -> ssl.SSLContext | None:
    """For etcd. Presents this process's certificate, and trusts the federation's authority."""
    if config.tls is None:
        return None
    files = TlsFiles.of(config.tls.folder, name)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    try:
        context.load_verify_locations(files.authority)
        context.load_cert_chain(files.certificate, files.key)
    except OSError as error:
        raise files.unreadable(error) from error
    return context


def certificate_ends(config: LakeConfig, name: str) -> dict[str, float]:
    """When this process's certificate and the authority's expire, by their holders."""
    if config.tls is None:
        return {}
    from cryptography import x509

    files = TlsFiles.of(config.tls.folder, name)
    return {
        holder: x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc.timestamp()
        for holder, path in ((name, files.certificate), ("the authority", files.authority))
    }


def listen_address(config: LakeConfig, section: GatewayConfig | NodeConfig | MemberConfig) -> str:
    address = section.bind or section.host
    if config.tls is None and not is_loopback(address):
        raise BadRequest(
            f"{section.name} will not listen on {address!r} without TLS:"
            " make certificates with `cubelake federation init`"
        )
    return address


def is_loopback(host: str) -> bool:
    """Names other than localhost are not looked up: what they resolve to can change."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
