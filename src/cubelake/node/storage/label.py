"""Whose disk this is, and which: the names of empty files, which no flipped bit can change."""

from pathlib import Path

from cubelake.errors import BadRequest
from cubelake.node.storage.files import sync_folder
from cubelake.runtime import runtime


class DiskLabel:
    """`site.SITE` is written at the first start, and `disk.LAKE.SERIAL` once a gateway accepts it.

    Until then the serial lasts only as long as the process, and the lake is empty.
    """

    def __init__(self, root: Path, site: str) -> None:
        self._root = root
        self._dedicate(site)
        marks = sorted(path.name for path in root.glob("disk.*.*"))
        if len(marks) > 1:
            raise BadRequest(
                f"{root.parent.resolve()} holds the files of two disks, {marks[0]} and {marks[1]}:"
                " was one copied over the other? Start the node on an empty folder"
            )
        self.lake, self.serial = (
            marks[0].split(".")[1:3] if marks else ("", runtime().random_name(8))
        )

    def write(self, lake: str) -> None:
        (self._root / f"disk.{lake}.{self.serial}").touch()
        sync_folder(self._root)
        self.lake = lake

    def _dedicate(self, site: str) -> None:
        """Every site counts its volumes from 1, so another's would pass for this one's."""
        mark = self._root / f"site.{site}"
        if others := [path.name for path in self._root.glob("site.*") if path != mark]:
            owner = others[0].removeprefix("site.")
            raise BadRequest(
                f"{self._root.parent.resolve()} belongs to the site {owner}, not {site}"
            )
        if not mark.exists():
            mark.touch()
            sync_folder(self._root)
