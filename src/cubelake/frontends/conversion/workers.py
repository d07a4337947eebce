"""A gateway's worker processes, as its event loop uses them."""

from cubelake.config import LakeConfig
from cubelake.errors import Unavailable
from cubelake.frontends.conversion.orders import Assignment, Product
from cubelake.host.pool import ChildEnded, Invocation, ProcessPool
from cubelake.scheduling.compute_pool import IDLE_LIFE, in_child
from cubelake.security.tls import TlsFiles

WORKER = f"{__package__}.worker"  # by name, so that the gateway imports none of its libraries


class Workers:
    def __init__(self, config: LakeConfig, gateway: str, size: int, niceness: int) -> None:
        site = config.locate(gateway).site
        [own] = [each for each in config.sites[site].gateways if each.name == gateway]
        authority = TlsFiles.of(config.tls.folder, own.name).authority if config.tls else None
        facts = f"{gateway}-formats", niceness, site, config.url(own), authority
        self._pool = ProcessPool(
            size, idle_life=IDLE_LIFE, setup=Invocation(f"{WORKER}:set_up", facts)
        )

    async def run(self, assignment: Assignment) -> Product:
        """Cancelling this kills a worker that does not end soon, which ends its request too."""
        try:
            return await in_child(self._pool, f"{WORKER}:carry_out", assignment)
        except ChildEnded as ended:
            raise Unavailable(f"the process that was to write the answer {ended}") from None

    def close(self) -> None:
        self._pool.close()
