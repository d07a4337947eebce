"""The gateway process."""

import asyncio
import contextlib
import gc
import logging
import socket
import sys
from collections.abc import Callable
from functools import partial
from operator import attrgetter
from pathlib import Path

from aiohttp import web

from cubelake.catalog.log.creating import IsSiteNew, is_listed_as_new
from cubelake.catalog.log.replica import Replica
from cubelake.config import GatewayConfig
from cubelake.gateway.assembly import Gateway
from cubelake.gateway.http.app import make_app
from cubelake.gateway.http.common import ANONYMOUS
from cubelake.gateway.reading.calls import OpenResult
from cubelake.grib.naming.headers import start_reader
from cubelake.grib.values.validation import start_decoder
from cubelake.host.process import log_as, until_stopped
from cubelake.security import tls
from cubelake.transport import Server
from cubelake.transport.encrypted import PEER_WAIT, behind
from cubelake.transport.tracing import traced

log = logging.getLogger(__name__)
LONGEST_URL = 256 << 10  # EDR puts polygons in it
LONGEST_HEADER = 64 << 10  # A provider's token lists all of a user's groups.
BACKLOG = 2048
ACCEPTS_A_TURN = 32


async def _load_undisturbed(catalog: Replica) -> None:
    """Beside the handshakes with a hundred nodes, and the collector, it takes twice as long."""
    gc.disable()
    await catalog.preload()
    gc.freeze()
    gc.enable()


async def _freeze_each_catalog(catalog: Replica) -> None:
    """Hides it from the collector, which takes 0.3 s to walk a full one. It has no cycles."""
    frozen = None
    while True:
        if catalog.view is not frozen:
            frozen = catalog.view
            gc.freeze()
        await asyncio.sleep(1)


async def serve(
    config_path: Path, name: str, add_routes: Callable[[web.Application], None]
) -> None:
    """`add_routes` brings the front ends."""
    log_as(name)
    sys.setswitchinterval(0.0005)  # Ingest threads must not hold up the event loop.
    gateway = Gateway(config_path, name)
    config = gateway.gateways.config
    section = config.locate(name).section
    assert isinstance(section, GatewayConfig)
    with contextlib.suppress(OSError):  # It can serve without what it keeps there.
        Path(section.data).mkdir(mode=0o700, parents=True, exist_ok=True)
    address = tls.listen_address(config, section)
    eccodes_started = [gateway.threads.run(start) for start in (start_reader, start_decoder)]
    await _load_undisturbed(gateway.catalog)
    gateway.start()
    handlers = gateway.routes.handlers
    logged = {OpenResult: traced(handlers[OpenResult], attrgetter("request_id"))}

    async def is_site_new(call: IsSiteNew, body: memoryview) -> bool:
        is_listed = await gateway.threads.run(is_listed_as_new, config_path, gateway.site_name)
        return is_listed and not gateway.catalog.view.generation

    peers = Server(name, gateway.credentials, handlers | logged | {IsSiteNew: is_site_new})
    gateway.catalog.require_standing = partial(_require_standing, gateway, peers)
    await peers.start(address, section.peer_port, distant=True)
    app = make_app(gateway)
    add_routes(app)
    runner = web.AppRunner(
        app,
        access_log=None,
        handler_cancellation=True,
        shutdown_timeout=1.0,
        read_bufsize=256 << 10,  # An upload may decrypt twice this in one turn of the loop.
        auto_decompress=False,
        max_line_size=LONGEST_URL,
        max_field_size=LONGEST_HEADER,
    )
    await runner.setup()
    assert runner.server
    protocol = behind(gateway.credentials.tls, runner.server, mutual=False)
    # Clients go to another gateway meanwhile. Here their uploads would wait for these processes.
    await asyncio.gather(*eccodes_started)
    patience = config.settings.request_deadline + PEER_WAIT
    listeners = await listen(app[ANONYMOUS].watching(protocol), address, section.port, patience)
    gateway.is_listening = True
    gateway.background.spawn(_freeze_each_catalog(gateway.catalog))
    gc.set_threshold(20_000, 20, 100)
    log.info("listening at %s", config.url(section))
    await until_stopped()
    for listener in listeners:
        listener.close()
    await runner.cleanup()
    peers.close()
    await gateway.stop()


def _require_standing(gateway: Gateway, peers: Server) -> None:
    """Raises Unavailable if the gateway must not change the catalog."""
    gateway.gateways.editions.require_latest()
    peers.dispatcher.require_one_release(gateway.gateways.config.settings.lease)


async def listen(
    protocol: Callable[[], asyncio.BaseProtocol], address: str, port: int, patience: float
) -> list[asyncio.Server]:
    """Opens a listening socket that a late event loop still empties.

    libuv accepts one connection a turn for each server, so the socket gets many servers. With one,
    clients of an overloaded gateway waited seconds to be accepted and refused. The kernel ends a
    connection whose peer takes none of its bytes for `patience` seconds.
    """
    loop = asyncio.get_running_loop()
    first = await loop.create_server(protocol, address, port, backlog=BACKLOG)
    for sock in first.sockets:  # Each connection inherits it.
        milliseconds = int(min(1000 * patience, 2**31 - 1))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)
    return [first] + [
        await loop.create_server(protocol, sock=sock.dup(), backlog=BACKLOG)
        for sock in first.sockets
        for _ in range(ACCEPTS_A_TURN - 1)
    ]
