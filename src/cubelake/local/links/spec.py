"""The file that tells a link's proxy what to do."""

from pathlib import Path

import msgspec

from cubelake.host.files import write_whole
from cubelake.local.links.model import Conditions


class Detour(msgspec.Struct, frozen=True):
    """The gateways of the site `source` dial `port` to reach `target_port`."""

    source: str
    port: int
    target_port: int


class LinkSpec(msgspec.Struct):
    sites: tuple[str, str]
    control_port: int  # connecting has the proxy reread this file, and answer with its counts
    conditions: Conditions = Conditions()
    cut_from: set[str] = set()  # the sites whose bytes do not get across
    detours: dict[str, Detour] = {}  # by key of LakeConfig.routes

    @property
    def name(self) -> str:
        return "{}-{}-link".format(*self.sites)

    @classmethod
    def load(cls, path: Path) -> "LinkSpec":
        return msgspec.json.decode(path.read_bytes(), type=cls)

    def save(self, path: Path) -> None:
        path.parent.mkdir(exist_ok=True)
        write_whole(path, msgspec.json.encode(self), sync=False)
