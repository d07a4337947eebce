"""The keys that admit one process to another. Each is derived from the federation's secret.

Only gateways need the secret, which also signs tokens. Any other process has a file of its keys.
"""

import hmac
from pathlib import Path

import msgspec

from cubelake.config import LakeConfig
from cubelake.errors import BadRequest

Keys = dict[str, bytes]  # by label


def process_key(name: str) -> str:
    """The label of the key that opens every call of that process."""
    return f"peer 1 {name}"


def storage_key(site: str) -> str:
    """The label of the key with which a site's nodes exchange fields and shards."""
    return f"storage {site}"


def derive(key: bytes, label: str) -> bytes:
    return hmac.digest(key, label.encode(), "sha256")


def keys_file(folder: Path, name: str) -> Path:
    return folder / f"{name}.keys"


def encode_keys(config: LakeConfig, secret: bytes, name: str) -> bytes:
    """Those that a node or a catalog member needs."""
    site, role, _ = config.locate(name)
    if role == "node":
        labels = [process_key(name), storage_key(site)]
    else:
        labels = [process_key(member.name) for member in config.sites[site].members]
    return msgspec.json.encode({label: derive(secret, label) for label in labels})


def load_keys(config: LakeConfig, name: str) -> Keys:
    """Empty if it has no file: in a local cluster every process reads the secret."""
    path = keys_file(Path(config.secret_file).parent, name)
    try:
        return msgspec.json.decode(path.read_bytes(), type=Keys) if path.exists() else {}
    except (OSError, msgspec.MsgspecError) as error:
        raise BadRequest(f"cannot read the keys in {path}: {error}") from error
