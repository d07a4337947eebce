"""A wall clock for each process, which can be set wrong while it runs."""

import struct
import subprocess
from pathlib import Path


class Clocks:
    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        self._folder, self._library = folder, folder / "clock.so"
        source = Path(__file__).with_name("clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self._library, source, "-ldl"], check=True)

    def environment(self, name: str) -> dict[str, str]:
        path = self._folder / name
        if not path.exists():
            path.write_bytes(bytes(8))
        return {"LD_PRELOAD": str(self._library), "CLOCK_SHIFT_FILE": str(path)}

    def shift(self, name: str, seconds: int) -> None:
        with (self._folder / name).open("r+b") as file:
            file.write(struct.pack("q", seconds))
