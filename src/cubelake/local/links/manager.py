"""A local cluster's links: their files, their proxies and the routes that lead through them."""

import itertools
import socket
import time
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Protocol

import msgspec

from cubelake.config import LakeConfig, save_config
from cubelake.errors import BadRequest, Unavailable
from cubelake.local.links.model import Conditions
from cubelake.local.links.spec import Detour, LinkSpec
from cubelake.local.ports import HOST, reserve_port
from cubelake.local.processes import ProcessTable

PROXY_WAIT = 60.0


class Cluster(Protocol):
    """What links need of a `LocalCluster`."""

    folder: Path
    config_path: Path
    processes: ProcessTable

    @property
    def config(self) -> LakeConfig: ...
    def names(self, site: str | None = None, role: str | None = None) -> list[str]: ...
    def pid(self, name: str) -> int | None: ...
    def locked(self) -> AbstractContextManager[None]: ...
    def reload(self) -> None: ...
    def wait_acquainted(self, *names: str) -> None: ...
    def failure(self, name: str, what: str) -> Unavailable: ...


class Links:
    """Two sites talk directly until their link is first set or cut. Changes hold on return."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def set(self, a: str, b: str, **conditions: Any) -> LinkSpec:
        """Takes the fields of `Conditions`. Those left out stay as they were."""
        with self._cluster.locked():
            return self._apply(self._with_conditions(a, b, conditions))

    def cut(self, a: str, b: str, *, one_way: bool = False) -> LinkSpec:
        """With `one_way`, only what `a` sends is held back."""
        with self._cluster.locked():
            spec = self._spec(a, b)
            spec.cut_from |= {a} if one_way else {a, b}
            return self._apply(spec)

    def heal(self, a: str, b: str) -> LinkSpec:
        """End a cut. Delay, loss and rate stay."""
        with self._cluster.locked():
            spec = self._spec(a, b)
            spec.cut_from.clear()
            return self._apply(spec) if self._path(spec).exists() else spec

    def specs(self) -> list[LinkSpec]:
        return [LinkSpec.load(path) for path in sorted(self._cluster.folder.glob("links/*.json"))]

    def carried(self, a: str, b: str) -> dict[str, int]:
        """The bytes that each of the two sites has sent since their proxy started."""
        return self._consult(self._spec(a, b))

    def restore(self, conditions: dict[str, Any]) -> None:
        """For `up`: run every link's proxy, after giving any `conditions` to all pairs of sites."""
        specs = self.specs()
        if conditions:
            pairs = itertools.combinations(self._cluster.config.sites, 2)
            specs = [self._with_conditions(a, b, conditions) for a, b in pairs]
        self._run(specs)

    def _apply(self, spec: LinkSpec) -> LinkSpec:
        cluster = self._cluster
        if not any(cluster.pid(name) for name in [spec.name, *cluster.names()]):
            raise Unavailable("the cluster is not running; `cubelake up` starts it")
        routes = cluster.config.routes
        self._run([spec])
        if cluster.config.routes != routes:
            cluster.reload()
            cluster.wait_acquainted(*cluster.names(role="gateway"))
        return spec

    def _run(self, specs: list[LinkSpec]) -> None:
        cluster = self._cluster
        config = cluster.config
        routes = dict(config.routes)
        for spec in specs:
            for source, target in itertools.permutations(spec.sites):
                for gateway in config.sites[target].gateways:
                    route = f"{source}>{gateway.name}"
                    if route not in spec.detours:
                        spec.detours[route] = Detour(source, reserve_port(), gateway.peer_port)
                    routes[route] = f"{HOST}:{spec.detours[route].port}"
            spec.save(self._path(spec))
            if cluster.pid(spec.name) is None:
                arguments = ["cubelake.local.links.proxy", str(self._path(spec))]
                cluster.processes.spawn(spec.name, arguments)
        for spec in specs:
            self._consult(spec)
        if routes != config.routes:
            save_config(msgspec.structs.replace(config, routes=routes), cluster.config_path)

    def _consult(self, spec: LinkSpec) -> dict[str, int]:
        """The proxy answers once it has put its file into effect."""
        deadline = time.monotonic() + PROXY_WAIT
        while self._cluster.pid(spec.name) and time.monotonic() < deadline:
            try:
                with socket.create_connection((HOST, spec.control_port), PROXY_WAIT) as proxy:
                    return msgspec.json.decode(proxy.makefile("rb").read(), type=dict[str, int])
            except (OSError, msgspec.DecodeError):
                time.sleep(0.05)
        raise self._cluster.failure(spec.name, "does not answer")

    def _with_conditions(self, a: str, b: str, changes: dict[str, Any]) -> LinkSpec:
        spec = self._spec(a, b)
        spec.conditions = Conditions(**msgspec.structs.asdict(spec.conditions) | changes)
        return spec

    def _spec(self, a: str, b: str) -> LinkSpec:
        sites = self._cluster.config.sites
        if a == b or a not in sites or b not in sites:
            raise BadRequest(f"a link joins two of {', '.join(sites)}, not {a!r} and {b!r}")
        pair = (min(a, b), max(a, b))
        saved = [spec for spec in self.specs() if spec.sites == pair]
        return saved[0] if saved else LinkSpec(pair, reserve_port())

    def _path(self, spec: LinkSpec) -> Path:
        return self._cluster.folder / "links" / f"{spec.name}.json"
