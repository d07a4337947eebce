"""Runs each seed in a fork of this process, so that all begin alike and none can stop the rest."""

import faulthandler
import os
import pickle
import shutil
import signal
import sys
import tempfile
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn

MEMORY_DISK = Path("/dev/shm")
STUCK_AFTER = 300.0  # real seconds without a sign of life
STOPS = signal.SIGINT, signal.SIGTERM


@dataclass
class Outcome:
    seed: int
    report: str
    broken: list[str]  # the rules
    faults: Counter[str] = field(default_factory=Counter)
    stripes: Counter[str] = field(default_factory=Counter)  # by how they were made
    calls: int = 0
    seconds: float = 0.0  # simulated
    digest: str = ""  # of all that clients saw and servers logged, with its times
    cpu_seconds: float = 0.0


Simulate = Callable[[int, Path], Outcome]


def listed(counts: Counter[str]) -> str:
    return ", ".join(f"{kind} {count:,}" for kind, count in counts.most_common())


def in_forks(simulate: Simulate, seeds: range, jobs: int, keep: Path | None) -> Iterator[Outcome]:
    """As they end. It keeps the files of a broken seed, or of the only one."""
    running: dict[int, tuple[int, Path]] = {}
    waiting = list(reversed(seeds))
    place = MEMORY_DISK if os.access(MEMORY_DISK, os.W_OK) else Path(tempfile.gettempdir())
    try:
        while waiting or running:
            if waiting and len(running) < jobs:
                seed = waiting.pop()
                folder = place / f"cubelake-{os.getpid():08}-{seed:010}"  # always as long
                shutil.rmtree(folder, ignore_errors=True)  # of a killed process with this id
                folder.mkdir(mode=0o700)
                running[os.fork() or _be_child(simulate, seed, folder)] = seed, folder
                continue
            pid, status, used = os.wait4(-1, 0)
            seed, folder = running.pop(pid)
            outcome = _outcome_in(folder, seed, os.waitstatus_to_exitcode(status))
            outcome.cpu_seconds = used.ru_utime + used.ru_stime
            if keep and (outcome.broken or len(seeds) == 1):
                shutil.copytree(folder, keep / str(seed), dirs_exist_ok=True)
            shutil.rmtree(folder)
            yield outcome
    finally:
        for pid, (_, folder) in running.items():
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
            shutil.rmtree(folder)


def show_life() -> None:
    """A seed that does not call this again in time ends, and says where it stood."""
    faulthandler.dump_traceback_later(STUCK_AFTER, exit=True, file=_LAST_WORDS)


_LAST_WORDS = 1000  # a descriptor


def _be_child(simulate: Simulate, seed: int, folder: Path) -> NoReturn:
    try:
        for number in STOPS:
            signal.signal(number, signal.SIG_DFL)
        os.dup2(os.open(folder / "last-words", os.O_WRONLY | os.O_CREAT), _LAST_WORDS)
        faulthandler.enable(_LAST_WORDS)
        show_life()
        (folder / "outcome").write_bytes(pickle.dumps(simulate(seed, folder)))
        sys.stdout.flush()
        os._exit(0)
    except BaseException:
        os.write(_LAST_WORDS, traceback.format_exc().encode())
    finally:
        os._exit(1)


def _outcome_in(folder: Path, seed: int, status: int) -> Outcome:
    if not status:
        return pickle.loads((folder / "outcome").read_bytes())
    said = "".join(path.read_text() for path in folder.glob("last-words"))
    return Outcome(seed, f"It ended with status {status}.\n{said}", ["the simulator died or stuck"])
