"""Orders in, files out, within bounds on the queue, the workers and the disk."""

import asyncio
import contextlib
import secrets
import shutil
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from aiohttp import web

from cubelake.config import LakeConfig
from cubelake.errors import Overloaded, StorageFull, TooLarge, Unavailable
from cubelake.frontends.conversion.orders import Assignment, Order, Product
from cubelake.host.pool import ChildEnded, Invocation, ProcessPool
from cubelake.host.process import request_id
from cubelake.scheduling.compute_pool import IDLE_LIFE, in_child
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.security.tls import TlsFiles

SMALL_BYTES = 16 << 20  # A job whose answer passes this starts again as a large one.
SMALL_NICENESS, LARGE_NICENESS = 2, 19
MOST_ORDERS, MOST_ORDERS_EACH = 2048, 128  # waiting or running
MOST_BODY_BYTES, MOST_BODY_BYTES_EACH = 512 << 20, 128 << 20  # of those orders
WORKER = f"{__package__}.worker"  # by name, so that the gateway imports none of its libraries


class Converter:
    """Half of the spool is for files being written, and half for finished ones."""

    def __init__(self, config: LakeConfig, gateway: str) -> None:
        settings = config.settings
        self._deadline = settings.request_deadline
        self._folder = Path(config.locate(gateway).section.data, "spool").absolute()
        shutil.rmtree(self._folder, ignore_errors=True)  # what an earlier run left
        # Apart, since a process cannot take back its priority, and so that small jobs keep theirs.
        self._small_workers = Workers(config, gateway, settings.format_workers, SMALL_NICENESS)
        self._large_workers = Workers(config, gateway, settings.format_workers, LARGE_NICENESS)
        # No subject gets every worker, and large jobs get half of them, one for each subject.
        workers = max(2, settings.format_workers)
        self._jobs, self._large_jobs = FairQueue(workers, workers - 1), FairQueue(workers // 2, 1)
        self._room = settings.spool_bytes // 2
        self._large_bytes = self._room // max(1, settings.format_workers // 2)
        self._orders: Counter[str] = Counter()
        self._body_bytes: Counter[str] = Counter()
        self._held: dict[str, tuple[str, int]] = {}  # each finished file's subject and size
        self._bytes_held: Counter[str] = Counter()
        # Gives up one of a subject's finished files, if it has one that nobody is waiting for.
        self.evict: Callable[[str], bool] = lambda subject: False

    @contextlib.contextmanager
    def admitting(self, subject: str, order: Order) -> Iterator[None]:
        """Holds a place in the queue. Call `convert` inside."""
        place, size = Counter({subject: 1}), Counter({subject: len(order.body)})
        orders, sizes = self._orders + place, self._body_bytes + size
        if orders[subject] > MOST_ORDERS_EACH or sizes[subject] > MOST_BODY_BYTES_EACH:
            raise Overloaded(f"{subject!r} has too many requests waiting", retry_after=2.0)
        if orders.total() > MOST_ORDERS or sizes.total() > MOST_BODY_BYTES:
            raise Overloaded("this gateway has too many requests waiting", retry_after=5.0)
        self._orders, self._body_bytes = orders, sizes
        try:
            yield
        finally:
            self._orders -= place
            self._body_bytes -= size

    async def convert(
        self, subject: str, order: Order, started: Callable[[], object] = lambda: None
    ) -> Product:
        """The caller must `discard` a product that is a file."""
        try:
            async with asyncio.timeout(self._deadline):
                with contextlib.suppress(TooLarge):
                    async with self._jobs.turn(subject):
                        started()
                        return await self._run(subject, order, large=False)
                async with self._large_jobs.turn(subject), self._jobs.turn(subject):
                    return await self._run(subject, order, large=True)
        except TimeoutError:
            raise Unavailable("the request passed its deadline") from None

    def discard(self, product: Product) -> None:
        subject, size = self._held.pop(product.path)
        self._bytes_held -= Counter({subject: size})
        self._remove(Path(product.path).parent)

    def close(self) -> None:
        self._small_workers.close()
        self._large_workers.close()
        shutil.rmtree(self._folder, ignore_errors=True)

    async def _run(self, subject: str, order: Order, large: bool) -> Product:
        workers = self._large_workers if large else self._small_workers
        most_bytes = self._large_bytes if large else min(SMALL_BYTES, self._large_bytes)
        if order.format == "zarr":  # A file would take longer than the chunk's read.
            folder = self._folder.parent
            return await workers.run(Assignment(order, str(folder), most_bytes, request_id.get()))
        folder = self._folder / secrets.token_hex(8)
        try:
            folder.mkdir(mode=0o700, parents=True)
        except OSError as error:
            raise StorageFull(f"the gateway cannot write answers: {error.strerror}") from error
        try:
            assignment = Assignment(order, str(folder), most_bytes, request_id.get())
            product = await workers.run(assignment)
            self._make_room(product.size)
        except BaseException:
            self._remove(folder)
            raise
        self._held[product.path] = subject, product.size
        self._bytes_held[subject] += product.size
        return product

    def _make_room(self, size: int) -> None:
        """Those who hold the most give up theirs first. A small answer always fits."""
        while self._bytes_held.total() + size > self._room:
            if not any(self.evict(subject) for subject, _ in self._bytes_held.most_common()):
                if size <= SMALL_BYTES and len(self._held) < MOST_ORDERS:
                    return
                raise Overloaded("this gateway's spool is full of answers", retry_after=10.0)

    @staticmethod
    def _remove(folder: Path) -> None:
        # Freeing gigabytes takes long enough to be felt on the event loop.
        asyncio.get_running_loop().run_in_executor(None, shutil.rmtree, folder, True)


CONVERTER = web.AppKey("converter", Converter)


class Workers:
    """A gateway's worker processes, as its event loop uses them."""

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
