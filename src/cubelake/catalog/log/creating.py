"""An operator's order to create a site, without which no gateway begins an empty catalog.

Blank nodes and an empty store are also what a site finds when its disks are not mounted.
"""

from pathlib import Path

from cubelake.config import LakeConfig, load_config
from cubelake.errors import Unavailable
from cubelake.transport import Call

NO_DATA = "finds no data"


class IsSiteNew(Call[bool]):
    """Asks a gateway whether neither it nor its machine knows that its site has been created."""


def creation_record(config: Path, site: str) -> Path:
    """Returns the file that `site create` leaves. It outlasts a deploy of an older config."""
    return config.with_name(f"created.{site}")


def is_listed_as_new(config: Path, site: str) -> bool:
    return site in load_config(config).new_sites and not creation_record(config, site).exists()


class CreationOrder:
    """An empty file in one gateway's folder. The gateway removes it once it has a catalog."""

    def __init__(self, config: LakeConfig, gateway: str) -> None:
        self._gateway = gateway
        self._site, _, section = config.locate(gateway)
        self._path = Path(section.data, f"create.{self._site}")
        self._is_spent = False

    def give(self) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._path.touch()

    def is_given(self) -> bool:
        return not self._is_spent and self._path.exists()

    def remove(self) -> None:
        if self.is_given():
            self._path.unlink(missing_ok=True)
        self._is_spent = True

    def require(self) -> None:
        if not self.is_given():
            raise Unavailable(
                f"{self._site} {NO_DATA}, in its catalog or on any node. If it has run before,"
                " mount its disks and restart its processes. If it is new, run"
                f" `cubelake site create CONFIG {self._gateway}` on that gateway's machine"
            )
