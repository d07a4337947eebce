"""The supervisor process."""

from functools import partial
from pathlib import Path

from cubelake.catalog.supervisor.calls import (
    Confirm,
    DirectoryState,
    Found,
    GetStatus,
    Halt,
    RestartWithoutSilent,
    Resume,
    Status,
)
from cubelake.catalog.supervisor.coordinator import Coordinator, statuses
from cubelake.catalog.supervisor.member import POLL, Member
from cubelake.config import MemberConfig, load_config
from cubelake.errors import BadRequest
from cubelake.host.process import Background, log_as, until_stopped
from cubelake.security import tls
from cubelake.transport import Credentials, Peer, Server
from cubelake.transport.server import Handlers


async def serve(config_path: Path, name: str) -> None:
    """Supervise the etcd member with this name until SIGTERM."""
    log_as(name)
    config = load_config(config_path)
    site, _, me = config.locate(name)
    if not isinstance(me, MemberConfig):
        raise BadRequest(f"{name} is not a catalog member")
    members = config.sites[site].members
    credentials = Credentials.of(config, name)

    def dial() -> list[Peer]:
        return [Peer(m.name, m.host, m.control_port, credentials) for m in members]

    member = Member(config, site, me, partial(statuses, [p for p in dial() if p.name != name]))
    coordinator = Coordinator(name, member, dial(), config.settings)

    async def status(call: GetStatus, body: memoryview) -> Status:
        return member.status()

    async def confirm(call: Confirm, body: memoryview) -> None:
        member.confirm(call.turn)

    async def halt(call: Halt, body: memoryview) -> DirectoryState:
        return await member.halt()

    async def resume(call: Resume, body: memoryview) -> None:
        member.resume(call.turn)

    async def found(call: Found, body: memoryview) -> None:
        member.found(call.turn, call.cluster_token)

    async def restart(call: RestartWithoutSilent, body: memoryview) -> None:
        await coordinator.run_once(not_restored=True)

    orders: Handlers = {Halt: halt, Resume: resume, Found: found, RestartWithoutSilent: restart}
    of_gateways: Handlers = {GetStatus: status, Confirm: confirm, **member.noticeboard.handlers}
    server = Server(name, credentials, of_gateways | orders)
    # Holding the port also keeps a second supervisor away from this member's directory.
    await server.start(tls.listen_address(config, me), me.control_port)
    background = Background()
    try:
        member.note("waiting for the other members to have a quorum, or for all to answer")
        member.doubt()
        if me == members[0] or config.settings.never_restored:
            background.repeat(coordinator.run_once, POLL)
        await until_stopped()
    finally:
        background.cancel()
        server.close()
        await member.close()
