"""The lake's processes on the simulated machine, in place of `local.ProcessTable`."""

import logging
import signal
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from checks.promises.setups import folder_of
from checks.simulation.machine import disks
from checks.simulation.machine.scheduler import Process, Thread, current, world
from checks.simulation.runtime import SimulatedRuntime
from cubelake.config import load_config
from cubelake.errors import CubelakeError
from cubelake.gateway import server as gateway
from cubelake.host.process import JsonLines
from cubelake.local.processes import GRACE
from cubelake.node import server as node

START_TIME = 0.4  # the mean, until a new process runs its first line
log = logging.getLogger(__name__)


class Servers:
    def __init__(self, config_path: Path, logs: "Logs") -> None:
        self._config_path = config_path
        self._running: dict[str, Process] = {}
        self._disks: dict[Path, disks.Disk] = {}
        self._logs = logs
        self._machines: dict[str, str] = {}  # by the name of a process
        self._power_cuts: Counter[str] = Counter()  # by machine
        # By site, the times at which it started after being wholly down, with a gateway rebooted.
        self.blackouts: dict[str, list[float]] = {}

    def disk(self, folder: Path) -> disks.Disk:
        known = self._disks[folder.parent].parts if self.knows(folder.parent) else self._disks
        return known.setdefault(folder, disks.Disk(folder))

    def knows(self, folder: Path) -> bool:
        return folder in self._disks

    def spawn(self, name: str, arguments: Sequence[str], env: Mapping[str, str] = {}) -> None:
        config = load_config(self._config_path)
        site, role, section = config.locate(name)
        machine = self._machines[name] = f"{site} {config.sites[site].machine_of(section)}"
        boot = f"{machine} {self._power_cuts[machine]}"
        if not any(one.alive for one in self._running.values() if one.site == site):
            gateways = (self._machines.get(one.name, "") for one in config.sites[site].gateways)
            if any(self._power_cuts[one] for one in gateways):
                self.blackouts.setdefault(site, []).append(world.now)
        earlier, process = self._running.get(name), Process(name, site)
        process.clock_error = earlier.clock_error if earlier else 0.0
        self._running[name], disks.mounted[process] = process, self.disk(folder_of(config, name))
        Thread(process, lambda: self._serve(role, name, boot))

    def find(self, name: str) -> Process | None:
        process = self._running.get(name)
        return process if process and process.alive else None

    def names(self) -> list[str]:
        return sorted(self._running)

    def is_paused(self, name: str) -> bool:
        return bool((process := self.find(name)) and process.paused)

    def send(self, name: str, number: int) -> None:
        if not (process := self.find(name)):
            return
        if number == signal.SIGSTOP:
            process.pause()
        elif number == signal.SIGCONT:
            process.resume()
        else:
            process.signal_handlers.get(number, process.kill)()

    def end(self, names: Iterable[str], number: int = signal.SIGTERM) -> None:
        names, deadline = list(names), world.now + GRACE
        for name in names:
            self.send(name, number)
            self.send(name, signal.SIGCONT)
        while any(map(self.find, names)) and world.now < deadline:
            current().sleep(0.05)
        for name in names:
            self.send(name, signal.SIGKILL)

    def cut_power(self, name: str) -> None:
        self._power_cuts[self._machines[name]] += 1
        self._running[name].kill(power_cut=True)
        disks.mounted[self._running[name]].cut_power()

    def set_clock(self, name: str, seconds: int) -> None:
        self._running[name].clock_error = seconds

    def log(self, name: str) -> str:
        return f"the log of {name}"

    def log_tail(self, name: str, lines: int = 25) -> str:
        return "\n".join(self._logs.lines[name][-lines:])

    def _serve(self, role: str, name: str, boot: str) -> None:
        current().sleep(START_TIME * world.dice.uniform(0.5, 1.5))
        process = current().process
        serving = (
            node.serve(self._config_path, name)
            if role == "node"
            else gateway.serve(self._config_path, name, lambda app: None)
        )
        try:
            SimulatedRuntime(process, disks.mounted[process], boot).run(serving)
        except CubelakeError as error:
            log.error("refused to start: %s", error)
        finally:
            process.kill()


class Logs(logging.Handler):
    """Each process's lines."""

    def __init__(self) -> None:
        super().__init__()
        self.lines: defaultdict[str, list[str]] = defaultdict(list)

    def emit(self, record: logging.LogRecord) -> None:
        record.created = world.wall_time()  # From Python 3.13 on, it is the real time.
        name = world.thread.process.name if world.thread else "collector"
        self.lines[name].append(JsonLines(name).format(record))

    def save(self, folder: Path) -> None:
        folder.mkdir()
        for name, lines in self.lines.items():
            (folder / f"{name}.log").write_text("".join(f"{line}\n" for line in lines))
