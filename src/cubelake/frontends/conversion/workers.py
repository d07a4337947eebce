"""A gateway's worker processes, as its event loop uses them."""

import asyncio

from cubelake.config import LakeConfig
from cubelake.errors import Unavailable
from cubelake.flow.tasks import abandon
from cubelake.frontends.conversion.orders import Assignment, Product
from cubelake.host.pool import ChildEnded, Invocation, ProcessPool
from cubelake.security.tls import TlsFiles

IDLE_LIFE = 600.0
GRACE = 0.5  # for a job that nobody wants any more: replacing its worker would take longer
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
        job = self._pool.submit(f"{WORKER}:carry_out", assignment)
        done = asyncio.wrap_future(job)
        try:
            return await asyncio.shield(done)
        except ChildEnded as ended:
            raise Unavailable(f"the process that was to write the answer {ended}") from None
        except asyncio.CancelledError:
            if not job.cancel():
                await asyncio.wait([done], timeout=GRACE)
            raise
        finally:
            self._pool.give_up(job)  # now, as the caller is about to remove its folder
            abandon([done])

    def close(self) -> None:
        self._pool.close()
