"""What an operator writes: which hosts run what."""

from pathlib import Path
from typing import Annotated

import msgspec
import yaml
from msgspec import Meta

from cubelake.config import Section, Settings, SignInConfig
from cubelake.errors import BadRequest

# These end up in file names and systemd units, so nothing that needs quoting is let in.
Word = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9._-]*\Z", max_length=120)]
DiskName = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9._+-]*\Z", max_length=4096)]
AbsolutePath = Annotated[str, Meta(pattern=r"\A/[A-Za-z0-9._/+-]*\Z")]


class HostDisk(Section):
    """One of a node's folders. A bare path is short for this, with nothing else set."""

    data: AbsolutePath
    name: DiskName | None = None  # the node's name and then the path, if unset
    capacity: int | None = None
    flash: bool = False


class Host(Section):
    """One process. A bare host name is short for this, with nothing else set."""

    host: Word
    name: Word | None = None  # SITE-ROLE-HOST if unset
    bind: Word | None = None
    data: AbsolutePath | None = None
    domain: str | None = None  # nodes only; the host if unset
    capacity: int | None = None  # nodes only; of each disk
    disks: list[AbsolutePath | HostDisk] = []  # nodes only, in place of `data`

    def listed_disks(self) -> list[HostDisk]:
        return [HostDisk(one) if isinstance(one, str) else one for one in self.disks]

    def folders(self) -> list[str]:
        """Those that it names."""
        return [disk.data for disk in self.listed_disks()] + ([self.data] if self.data else [])


Hosts = Annotated[list[Word | Host], Meta(min_length=1)]


class SiteHosts(Section):
    gateways: Hosts
    nodes: Hosts
    # etcd's members. An empty list means a SQLite file, and if it is left out they are chosen.
    catalog: list[Word | Host] | None = None
    copies: Annotated[int, Meta(ge=1)] = 3
    log: list[Word] = []  # as in SiteConfig


class Description(Section):
    sites: Annotated[dict[Word, SiteHosts], Meta(min_length=1)]
    config: AbsolutePath = "/etc/cubelake"  # where each machine's bundle is installed
    data: AbsolutePath = "/var/lib/cubelake"
    command: AbsolutePath = "/usr/local/bin/cubelake"
    user: Word = "cubelake"
    first_port: Annotated[int, Meta(ge=1, le=60000)] = 7400
    settings: Settings = msgspec.field(default_factory=Settings)
    sign_in: SignInConfig | None = None


def read_description(path: Path) -> Description:
    try:
        description = msgspec.yaml.decode(text := path.read_bytes(), type=Description)
        _refuse_repeated_keys(yaml.compose(text, yaml.SafeLoader))
    except (OSError, msgspec.MsgspecError, BadRequest) as error:
        raise BadRequest(f"cannot read the description {path}: {error}") from error
    return description


def _refuse_repeated_keys(node: yaml.Node) -> None:
    """YAML takes the last, so a site that was pasted and not renamed would replace the first."""
    if isinstance(node, yaml.MappingNode):
        seen = set()
        for key, value in node.value:
            if key.value in seen:
                raise BadRequest(f"{key.value} is given twice, at line {key.start_mark.line + 1}")
            seen.add(key.value)
            _refuse_repeated_keys(value)
    elif isinstance(node, yaml.SequenceNode):
        for item in node.value:
            _refuse_repeated_keys(item)
