"""Writes a federation's folder: what the operator keeps, and a bundle for each machine.

lake.yaml, token, tls/ca.pem     make the folder a LAKE for the command line
secret, tls/authority/ca.key     stay with the operator, and the secret goes to gateways too
machines/HOST/                   is installed on that host, at the description's `config`
installed/, removed-*.yaml       are what the next config starts from: see earlier.py
"""

import shutil
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.config import GatewayConfig, LakeConfig, save_config
from cubelake.deploy.changes import (
    departures_after,
    require_folders_kept,
    require_store_kept,
    revisions_after,
    written_after,
)
from cubelake.deploy.description import Description
from cubelake.deploy.earlier import (
    remember_removed,
    require_latest,
    running_config,
    sites_so_far,
    with_latest,
)
from cubelake.deploy.layout import Process, lay_out
from cubelake.host.files import write_private
from cubelake.security import tokens
from cubelake.security.certificates import issue_federation
from cubelake.security.keys import encode_keys, keys_file
from cubelake.security.tls import TlsFiles

ADMIN_LIFETIME = 365 * 86400.0
UNIT = """\
[Unit]
Description=cubelake {name}
Wants=network-online.target
After=network-online.target
{mounts}
[Service]
User={user}
{preparation}ExecStart={command} serve {config}/lake.yaml {name}
Restart=always
RestartSec=2
OOMPolicy=continue
LimitNOFILE=1048576
NoNewPrivileges=true
ProtectSystem=full

[Install]
WantedBy=multi-user.target
"""
# A node with `disks` has neither, since one dead disk must not keep it from serving the others.
MOUNTS = "RequiresMountsFor={disks}\n"
PREPARATION = """\
ExecStartPre=+/usr/bin/mkdir -p -m 0700 {root} {data}
ExecStartPre=+/usr/bin/chown {user} {root} {data}
"""


class Federation(NamedTuple):
    config: LakeConfig
    bundles: dict[str, Path]  # by host
    issued: list[str]  # the processes that got a new certificate


def init_federation(description: Description, folder: Path) -> Federation:
    """Run again on the same folder, it keeps the secret, the certificates and the ports."""
    earlier = running_config(folder)
    return write_federation(description, folder, earlier, next_config(description, folder, earlier))


def next_config(
    description: Description, folder: Path, earlier: LakeConfig | None, moving: str | None = None
) -> LakeConfig:
    """Changes nothing. Only the site `moving` may get another store for its catalog."""
    if not earlier:
        return replace(lay_out(description, {}), new_sites=dict.fromkeys(description.sites, 1))
    require_latest(folder, earlier)
    known = sites_so_far(folder, earlier, description)
    config = lay_out(description, known)
    require_folders_kept(description, known, config)
    for name in sorted(known.keys() & config.sites.keys()):
        if name != moving:
            require_store_kept(name, known[name], config.sites[name])
    config.revisions = revisions_after(earlier, config)
    config.moves = earlier.moves | ({moving: config.revisions.get(moving, 0)} if moving else {})
    config.departures = departures_after(earlier, config)
    config.new_sites = {n: 1 for n in config.sites if n not in known or n in earlier.new_sites}
    config.written = written_after(earlier, config)
    return config


def write_federation(
    description: Description, folder: Path, earlier: LakeConfig | None, config: LakeConfig
) -> Federation:
    config_path, secret_path = folder / "lake.yaml", folder / "secret"
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if earlier:
        remember_removed(folder, earlier, config)
    issued = issue_federation(config, folder / "tls")
    if not secret_path.exists():
        write_private(secret_path, tokens.new_secret())
    secret = secret_path.read_bytes().strip()
    tokens.write_folder_token(folder, secret, ADMIN_LIFETIME)
    config = with_latest(folder, earlier, config)
    save_config(config, config_path)

    by_host = defaultdict(list)
    for process in config.processes():
        by_host[process.host].append(process)
    if (folder / "machines").exists():  # so that no bundle keeps the key of a removed process
        shutil.rmtree(folder / "machines")
    bundles = {host: _bundle(description, config, folder, by_host[host]) for host in by_host}
    for process in config.processes():
        bundle = bundles[process.host]
        if isinstance(process, GatewayConfig):
            write_private(bundle / "secret", secret)
        else:
            write_private(
                keys_file(bundle, process.name), encode_keys(config, secret, process.name)
            )
    return Federation(config, bundles, issued)


def _bundle(
    description: Description, config: LakeConfig, folder: Path, hosted: list[Process]
) -> Path:
    bundle = folder / "machines" / hosted[0].host
    bundle.mkdir(mode=0o700, parents=True)
    (bundle / "tls").mkdir()
    (bundle / "systemd").mkdir()
    shutil.copy(folder / "lake.yaml", bundle)
    shutil.copy(folder / tokens.FOLDER_TOKEN_ID, bundle)
    for process in hosted:
        for path in TlsFiles.of(folder / "tls", process.name):
            shutil.copy(path, bundle / "tls")
        site, role, _ = config.locate(process.name)
        catalog = config.sites[site].sqlite if role == "gateway" else None
        mounts = MOUNTS.format(disks=f"{process.data} {catalog}" if catalog else process.data)
        preparation = PREPARATION.format(
            root=description.data, data=process.data, user=description.user
        )
        unit = UNIT.format(
            name=process.name,
            mounts=mounts if process.data else "",
            preparation=preparation if process.data else "",
            user=description.user,
            command=description.command,
            config=description.config,
        )
        (bundle / "systemd" / f"cubelake-{process.name}.service").write_text(unit)
    return bundle
