"""Keeps a restored folder from bringing back a secret or an authority that has been replaced.

Each config lists the digests of all that the lake has had, and a deploy fetches the machines'.
"""

import hashlib
import time
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from cubelake.config import LakeConfig, load_config
from cubelake.errors import BadRequest

History = dict[str, int]  # by digest. The latest has the highest number.
REMEDIES = {
    "secrets": "Copy `secret` from a gateway's machine, or delete it to make a new one",
    "authorities": "Take `tls` from a later backup, or delete it to make a new authority",
}


def joined(histories: Iterable[History]) -> History:
    return dict(sorted((pair for one in histories for pair in one.items()), key=lambda p: p[1]))


def require_latest(folder: Path, running: LakeConfig) -> None:
    """One that no config lists is new only if the folder's own config is up to date."""
    for kind, digest in _digests(folder).items():
        history = getattr(running, kind)
        own = joined(getattr(load_config(path), kind) for path in folder.glob("lake.yaml"))
        is_new = digest not in history and _latest(history) in (None, _latest(own))
        if digest != _latest(history) and not is_new:
            raise BadRequest(
                f"{folder} does not have the latest of the lake's {kind}, so it may come from an"
                f" old backup. Nothing was changed. {REMEDIES[kind]}"
            )


def with_latest(folder: Path, running: LakeConfig | None, config: LakeConfig) -> LakeConfig:
    histories = {}
    for kind, digest in _digests(folder).items():
        history = histories[kind] = dict(getattr(running, kind, {}))
        history.setdefault(digest, max(int(time.time()), max(history.values(), default=0) + 1))
    return replace(config, **histories)


def _latest(history: History) -> str | None:
    return max(history, key=history.__getitem__, default=None)


def _digests(folder: Path) -> dict[str, str]:
    """Of those that the folder has. An authority keeps its key when it is renewed."""
    found = {}
    if (secret := folder / "secret").exists():
        found["secrets"] = secret.read_bytes().strip()
    if (authority := folder / "tls" / "ca.pem").exists():
        key = x509.load_pem_x509_certificate(authority.read_bytes()).public_key()
        found["authorities"] = x509.SubjectKeyIdentifier.from_public_key(key).digest
    return {
        kind: hashlib.sha256(kind.encode() + own).hexdigest()[:16] for kind, own in found.items()
    }
