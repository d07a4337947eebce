"""A local cluster: a folder with a config, and one process for each name in it."""

import contextlib
import fcntl
import os
import signal
import time
from collections.abc import Container, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import msgspec

from cubelake.catalog.log.creating import NO_DATA, CreationOrder
from cubelake.config import GatewayConfig, LakeConfig, load_config, save_config
from cubelake.errors import BadRequest, CubelakeError, NotFound, Unavailable
from cubelake.host.file_systems import IN_LOCAL_CLUSTER
from cubelake.host.files import write_private
from cubelake.local.control import call_gateway
from cubelake.local.layout import Shape, lay_out
from cubelake.local.links.manager import Links
from cubelake.local.ports import is_listening
from cubelake.local.processes import ProcessTable
from cubelake.protocol.status import SiteStatus

if TYPE_CHECKING:
    from cubelake.client import Lake

START_TIMEOUT = 120.0
ACQUAINT_WAIT = 10.0
TOKEN_LIFETIME = 10 * 365 * 86400.0


class LocalCluster:
    """All its state is in the folder, so any number of objects and commands can share one."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.folder = Path(folder).resolve()
        self.config_path = self.folder / "lake.yaml"
        self.processes = ProcessTable(self.folder)
        self.links = Links(self)

    def __fspath__(self) -> str:
        return str(self.folder)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self.config_path.exists():
            self.down()

    @property
    def config(self) -> LakeConfig:
        if not self.config_path.is_file():
            raise NotFound(f"{self.folder} holds no cluster; `cubelake up` makes one")
        config = load_config(self.config_path)
        home = Path(config.secret_file).parent
        if home != self.folder:
            raise BadRequest(f"this cluster was made in {home}, and its config points there")
        return config

    @property
    def token(self) -> str:
        return (self.folder / "token").read_text().strip()

    def names(self, site: str | None = None, role: str | None = None) -> list[str]:
        """Of all processes, or those of one site or role (gateway, node or catalog)."""
        return [
            section.name
            for site_name, of_site in self.config.sites.items()
            for role_name, sections in (
                ("gateway", of_site.gateways),
                ("node", of_site.nodes),
                ("catalog", of_site.members),
            )
            if site in (None, site_name) and role in (None, role_name)
            for section in sections
        ]

    def url(self, site: str | None = None) -> str:
        """Of the site's first gateway that runs."""
        config = self.config
        gateways = self._running_gateways(site) or self._gateways(site)
        if not gateways:
            raise NotFound(f"no site is named {site!r}; there are {', '.join(config.sites)}")
        return config.url(gateways[0])

    def data(self, name: str) -> Path:
        """The folder of a process, or of one of a node's disks."""
        config = self.config
        disks = {disk.name: disk.data for _, _, disk in config.disks()}
        if not (folder := disks.get(name) or config.locate(name).section.data):
            raise BadRequest(f"{name} has several disks: name one of them")
        return Path(folder)

    def disks(self, site: str | None = None) -> list[str]:
        """The names of all disks, or of one site's."""
        return [one.disk.name for one in self.config.disks() if site in (None, one.site)]

    def pid(self, name: str) -> int | None:
        """None unless the process is running or paused."""
        process = self.processes.find(name)
        return process.pid if process else None

    def is_down(self) -> bool:
        """Ports are tried too, since a container may see them and not the processes."""
        return not any(map(self.pid, self.names())) and not any(
            is_listening(gateway.port) for gateway in self._gateways(None)
        )

    def connect(self, site: str | None = None, **options: Any) -> "Lake":
        from cubelake.client import connect

        return connect(str(self.folder), site=site, **options)

    def configure(self, **shape: Any) -> Self:
        """Write or extend the config, and start nothing. Takes the fields of `Shape`."""
        before = self.config if self.config_path.exists() else None
        config = lay_out(self.folder, Shape(**shape), before)
        self.folder.mkdir(parents=True, exist_ok=True)
        if config != before or not (self.folder / "token").exists():
            self._write_credentials(config)
            for site in config.sites.keys() - (before.sites if before else {}).keys():
                self._new_site_mark(site).touch()
            known = {disk.data for _, _, disk in before.disks()} if before else set()
            for _, node, disk in config.disks():
                if node.disks and disk.data not in known:
                    Path(disk.data).mkdir(parents=True, exist_ok=True)
            save_config(config, self.config_path)
        return self

    def up(
        self, *, links: Mapping[str, Any] = {}, timeout: float = START_TIMEOUT, **shape: Any
    ) -> Self:
        """Start whatever is down or new, and return once every gateway is healthy.

        Takes the fields of `Shape`, and in `links` those of `Conditions`, for every pair of sites.
        If nothing ran before and the start fails, everything is stopped again.
        """
        with self.locked():
            before = self.config if self.config_path.exists() else None
            self.configure(**shape)
            self.processes.end(self._with_first_list_of_disks(before))
            old_gateways = self._running_gateways()
            names = self.names()
            down = [name for name in names if self.pid(name) is None]
            created = self._created_sites() if down == names else []
            try:
                self.links.restore(dict(links))
                for name in down:
                    self._spawn(name)
                if self.config != before:
                    self._reload(old_gateways)
                self.wait_ready(*names, timeout=timeout, created=created)
            except BaseException:
                if down == names:
                    self.processes.end(self.processes.names())
                raise
        return self

    def down(self) -> None:
        """Stop every process, paused ones too. The data stays."""
        gateways, members = self.names(role="gateway"), self.names(role="catalog")
        with self.locked():
            # Gateways first and the catalog last, so that nobody waits on what is already gone.
            self.processes.end(gateways)
            self.processes.end(name for name in self.processes.names() if name not in members)
            self.processes.end(members)

    def start(self, *names: str, env: Mapping[str, str] = {}, wait: bool = True) -> None:
        """Start those that are down, with `env` added to their environment."""
        for name in self._known(names):
            if self.pid(name) is None:
                self._spawn(name, env)
        if wait:
            self.wait_ready(*names)

    def stop(self, *names: str) -> None:
        self.processes.end(self._known(names))

    def kill(self, *names: str) -> None:
        self.processes.end(self._known(names), signal.SIGKILL)

    def pause(self, *names: str) -> None:
        for name in self._known(names):
            self.processes.send(name, signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        for name in self._known(names):
            self.processes.send(name, signal.SIGCONT)

    def wait_ready(
        self, *names: str, timeout: float = START_TIMEOUT, created: Container[str] = ()
    ) -> None:
        """Until gateways are healthy and the others listen. Paused processes are passed over.

        It fails at once if one of the sites `created` finds no data.
        """
        config, deadline = self.config, time.monotonic() + timeout
        waiting = list(names)
        while True:
            for name in names:
                if self.pid(name) is None:
                    raise self.failure(name, "exited")
            waiting = [name for name in waiting if not self._is_ready(config, name, created)]
            if not waiting:
                return self.wait_acquainted(*names)
            if time.monotonic() > deadline:
                # An unhealthy gateway is usually waiting for one of the others.
                culprit = min(waiting, key=lambda name: config.locate(name).role == "gateway")
                raise self.failure(culprit, f"was not ready within {timeout:g} s")
            time.sleep(0.1)

    def wait_acquainted(self, *names: str) -> None:
        """Give the gateways a moment to hear from these processes, which they dial by turns.

        A request sent sooner could find a site unreachable, or be saved with a copy too few.
        """
        config, deadline = self.config, time.monotonic() + ACQUAINT_WAIT
        cut = {frozenset(spec.sites) for spec in self.links.specs() if spec.cut_from}
        site_of = {name: config.locate(name).site for name in self.names()}
        running = {name for name in site_of if self._runs(name)}
        node_of = {disk.name: node.name for _, node, disk in config.disks()}
        gateways = self._running_gateways()

        def has_strangers(gateway: GatewayConfig) -> bool:
            try:
                answer = call_gateway(config, gateway, "GET", "/v1/status", token=self.token)
            except Unavailable:
                return False
            seen = msgspec.convert(answer, SiteStatus)
            awaited = running if gateway.name in names else running.intersection(names)
            sites = {site_of[other.name] for other in gateways if other.name in awaited}
            sites -= {seen.site, *(link.site for link in seen.links if link.up)}
            return any(frozenset((seen.site, site)) not in cut for site in sites) or any(
                node_of.get(disk.name) in awaited and not disk.up for disk in seen.nodes
            )

        waiting = gateways
        while (waiting := list(filter(has_strangers, waiting))) and time.monotonic() < deadline:
            time.sleep(0.1)

    def failure(self, name: str, what: str) -> Unavailable:
        log, tail = self.processes.log(name), self.processes.log_tail(name)
        return Unavailable(f"{name} {what}. The end of {log}:\n{tail or '(empty)'}")

    def call(self, method: str, path: str, body: Any = None, *, site: str | None = None) -> Any:
        """One JSON call of the HTTP API as the admin, to the first gateway that answers."""
        failure = Unavailable(f"no gateway of {site or 'this cluster'} is running")
        for gateway in self._running_gateways(site):
            try:
                return call_gateway(self.config, gateway, method, path, body, token=self.token)
            except Unavailable as error:
                failure = error
        raise failure

    def reload(self) -> None:
        """Have every running gateway read the config again."""
        self._reload(self._running_gateways())

    def _with_first_list_of_disks(self, before: LakeConfig | None) -> list[str]:
        """A node that started with one folder must restart to serve several."""
        had_one = {node.name for _, node, _ in before.disks() if node.data} if before else set()
        nodes = (n.name for _, n, _ in self.config.disks() if n.disks and n.name in had_one)
        return list(filter(self.pid, dict.fromkeys(nodes)))

    def _reload(self, gateways: list[GatewayConfig]) -> None:
        config = self.config
        for gateway in gateways:
            call_gateway(config, gateway, "POST", "/v1/admin/reload", token=self.token)

    def _gateways(self, site: str | None) -> list[GatewayConfig]:
        sites = self.config.sites.items()
        return [g for name, of_site in sites if site in (None, name) for g in of_site.gateways]

    def _running_gateways(self, site: str | None = None) -> list[GatewayConfig]:
        return [gateway for gateway in self._gateways(site) if self._runs(gateway.name)]

    def _runs(self, name: str) -> bool:
        return self.pid(name) is not None and not self.processes.is_paused(name)

    def _known(self, names: tuple[str, ...]) -> tuple[str, ...]:
        config = self.config
        for name in names:
            config.locate(name)
        return names

    def _spawn(self, name: str, env: Mapping[str, str] = {}) -> None:
        config = self.config
        site, role, section = config.locate(name)
        if section.data:
            Path(section.data).mkdir(parents=True, exist_ok=True)
        if role == "gateway" and self._new_site_mark(site).exists():
            CreationOrder(config, name).give()
            self._new_site_mark(site).unlink(missing_ok=True)
        if sqlite := config.sites[site].sqlite:
            Path(sqlite).parent.mkdir(parents=True, exist_ok=True)
        env = {**env, IN_LOCAL_CLUSTER: "1"}
        self.processes.spawn(name, ["cubelake", "serve", str(self.config_path), name], env)

    def _new_site_mark(self, site: str) -> Path:
        """It is there until one of the site's gateways starts, which then creates the site."""
        return self.folder / f"new-site.{site}"

    def _created_sites(self) -> list[str]:
        config = self.config
        return [
            name
            for name, site in config.sites.items()
            if not self._new_site_mark(name).exists()
            and not any(CreationOrder(config, one.name).is_given() for one in site.gateways)
        ]

    def _is_ready(self, config: LakeConfig, name: str, created: Container[str]) -> bool:
        section = config.locate(name).section
        if self.processes.is_paused(name):
            return True
        if not isinstance(section, GatewayConfig):
            return is_listening(section.port, section.host)
        try:
            call_gateway(config, section, "GET", "/v1/health", timeout=2)
        except CubelakeError as error:
            if NO_DATA in str(error) and config.locate(name).site in created:
                raise
            return False
        return True

    def _write_credentials(self, config: LakeConfig) -> None:
        from cubelake.security import certificates, tokens

        if not self.config_path.exists():
            write_private(Path(config.secret_file), tokens.new_secret())
        if not (self.config_path.exists() and (self.folder / "token").exists()):
            tokens.write_folder_token(self.folder, config.secret(), TOKEN_LIFETIME)
        if config.tls:
            certificates.issue_federation(config, Path(config.tls.folder))

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        """Two commands at once must not both start the same process."""
        (self.folder / "run").mkdir(parents=True, exist_ok=True)
        with (self.folder / "run" / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield
