"""Small libraries, preloaded into a process, that make its clock or its disk go wrong."""

import struct
import subprocess
from pathlib import Path


class Preload:
    """Each process maps a file of its own with one number, which can be changed while it runs."""

    def __init__(self, folder: Path, source: str) -> None:
        folder.mkdir()
        self._folder, self.library = folder, folder / "preload.so"
        command = ["cc", "-shared", "-fPIC", "-o", self.library, Path(__file__).with_name(source)]
        subprocess.run([*map(str, command), "-ldl"], check=True)

    def file(self, name: str) -> Path:
        path = self._folder / name
        if not path.exists():
            path.write_bytes(bytes(8))
        return path

    def set(self, name: str, number: int) -> None:
        with self.file(name).open("r+b") as file:
            file.write(struct.pack("q", number))
