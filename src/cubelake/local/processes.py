"""Starting named processes, and finding them again from a later command.

Each has a record in `run/` and a log in `logs/`. A pid alone proves nothing, because the
kernel reuses it: a process is ours only if its start time and its arguments also match.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec
import psutil

from cubelake.host.files import write_whole

GRACE = 10.0  # seconds between SIGTERM and SIGKILL


class ProcessRecord(msgspec.Struct):
    pid: int
    started: float  # seconds since boot, which setting the clock does not move
    arguments: list[str]
    log_start: int  # where this run begins in the log


class ProcessTable:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._children: list[subprocess.Popen[bytes]] = []

    def spawn(self, name: str, arguments: Sequence[str], env: Mapping[str, str] = {}) -> None:
        """Run `python -m ARGUMENTS` in a session of its own, out of the terminal's reach."""
        self._end(self._orphans(name), signal.SIGKILL)
        for path in (self.log(name), self._record_path(name)):
            path.parent.mkdir(exist_ok=True)
        with self.log(name).open("ab") as log:
            log_start = log.tell()
            child = subprocess.Popen(
                [sys.executable, "-m", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self._folder,
                env={**os.environ, "PYTHONUNBUFFERED": "1", **env},
                start_new_session=True,
            )
        record = ProcessRecord(
            child.pid, _started(psutil.Process(child.pid)), [*arguments], log_start
        )
        write_whole(self._record_path(name), msgspec.json.encode(record), sync=False)
        self._children.append(child)

    def names(self) -> list[str]:
        """Every process that was ever started here."""
        return sorted(path.stem for path in self._folder.glob("run/*.pid"))

    def record(self, name: str) -> ProcessRecord | None:
        try:
            return msgspec.json.decode(self._record_path(name).read_bytes(), type=ProcessRecord)
        except (FileNotFoundError, msgspec.DecodeError):
            return None

    def find(self, name: str) -> psutil.Process | None:
        """The process, if it is running or paused."""
        self._reap()
        record = self.record(name)
        with contextlib.suppress(psutil.Error):
            if record and _is_alive(process := psutil.Process(record.pid)):
                arguments = process.cmdline()[2:]  # none while it starts or exits
                same_start = abs(_started(process) - record.started) < 1.5
                if same_start and arguments in ([], record.arguments):
                    return process
        return None

    def family(self, name: str) -> list[psutil.Process]:
        """The process first, then those that it started."""
        with contextlib.suppress(psutil.Error):
            if process := self.find(name):
                return [process, *process.children(recursive=True)]
        return []

    def is_paused(self, name: str) -> bool:
        with contextlib.suppress(psutil.Error):
            if process := self.find(name):
                return bool(process.status() == psutil.STATUS_STOPPED)
        return False

    def send(self, name: str, number: int) -> None:
        _signal(self.family(name), number)

    def end(self, names: Iterable[str], number: int = signal.SIGTERM) -> None:
        """Return once these processes and their children are gone, paused ones too."""
        names = list(names)
        self._end([process for name in names for process in self.family(name)], number)
        self._end([process for name in names for process in self._orphans(name)], signal.SIGKILL)

    def log(self, name: str) -> Path:
        return self._folder / "logs" / f"{name}.log"

    def log_tail(self, name: str, lines: int = 25) -> str:
        """The end of what the latest run wrote."""
        record = self.record(name)
        if record is None or not self.log(name).exists():
            return ""
        with self.log(name).open("rb") as log:
            log.seek(max(record.log_start, self.log(name).stat().st_size - 16_384))
            return "\n".join(log.read().decode(errors="replace").splitlines()[-lines:])

    def _end(self, processes: list[psutil.Process], number: int) -> None:
        _signal(processes, number)
        _signal(processes, signal.SIGCONT)
        deadline = time.monotonic() + GRACE
        while processes := [process for process in processes if _is_alive(process)]:
            if time.monotonic() > deadline:
                _signal(processes, signal.SIGKILL)
            time.sleep(0.01)
        self._reap()

    def _orphans(self, name: str) -> list[psutil.Process]:
        """Children that outlived a killed process: in its session, and working in our folder."""
        record = self.record(name)
        if record is None or not _group_exists(record.pid):
            return []
        orphans = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error, OSError):
                in_session = process.pid != record.pid == os.getsid(process.pid)
                if in_session and Path(process.cwd()).is_relative_to(self._folder):
                    orphans.append(process)
        return orphans

    def _reap(self) -> None:
        for child in list(self._children):
            if child.poll() is not None:
                with contextlib.suppress(ValueError):  # another thread was first
                    self._children.remove(child)

    def _record_path(self, name: str) -> Path:
        return self._folder / "run" / f"{name}.pid"


def _started(process: psutil.Process) -> float:
    return float(process.create_time() - psutil.boot_time())


def _group_exists(group: int) -> bool:
    try:
        os.killpg(group, 0)
    except OSError:
        return False
    return True


def _is_alive(process: psutil.Process) -> bool:
    # A killed process keeps its ports and locks until the last of its threads has gone.
    try:
        dead = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
        return process.is_running() and not dead
    except psutil.Error:
        return False


def _signal(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)  # psutil checks again that the pid was not reused
