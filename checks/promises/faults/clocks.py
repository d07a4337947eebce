"""A wall clock for each process, which can be set wrong while it runs."""

from pathlib import Path

from checks.promises.faults.preloads import Preload


class Clocks:
    def __init__(self, folder: Path) -> None:
        self._preload = Preload(folder, "clock.c")

    def environment(self, name: str) -> dict[str, str]:
        library, shift = self._preload.library, self._preload.file(name)
        return {"LD_PRELOAD": str(library), "CLOCK_SHIFT_FILE": str(shift)}

    def shift(self, name: str, seconds: int) -> None:
        self._preload.set(name, seconds)
