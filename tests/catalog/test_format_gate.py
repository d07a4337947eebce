"""An older catalog is migrated before it serves, and nothing of another format is passed over."""

import asyncio

import msgspec
import pytest

from cubelake.catalog import records
from cubelake.catalog.entries import compress, decode_entry
from cubelake.catalog.state import checkpoints
from cubelake.catalog.state.tables import Tables
from cubelake.catalog.stores.base import Checkpoint
from cubelake.errors import CubelakeError, Unavailable
from cubelake.node.calls import Pulse
from cubelake.protocol.formats import FORMAT
from cubelake.protocol.messages import MessageKind
from cubelake.transport.admission import Dispatcher, Grant
from cubelake.transport.call import encode_call
from tests.catalog.test_replica import LogReplicas, gateway


@pytest.mark.parametrize(
    ("version", "record"),
    [(FORMAT + 1, ["Drain", "a", True]), (2, ["Drop", 1, "more"]), (2, ["Unheard", 1])],
)
def test_an_entry_that_is_not_wholly_understood_is_refused(version, record):
    with pytest.raises(CubelakeError, match="this release"):
        decode_entry(bytes([version]) + compress(msgspec.msgpack.encode((bytes(12), [record])))[1:])


def test_a_checkpoint_with_an_unknown_table_is_refused():
    sections = msgspec.msgpack.decode(checkpoints.pack(Tables()))
    sections["rest"] = compress(msgspec.msgpack.encode({"unheard": 1}))
    with pytest.raises(msgspec.ValidationError, match="unheard"):
        checkpoints.unpack(msgspec.msgpack.encode(sections))


@pytest.mark.parametrize("stored", range(1, FORMAT))
def test_a_site_leaves_its_stored_format_in_one_entry_before_it_serves(tmp_path, stored):
    async def main():
        log_replicas = LogReplicas()
        log_replicas.checkpoint = Checkpoint(1, 0, checkpoints.pack(Tables(format=stored)))
        async with gateway(tmp_path / "catalog", log_replicas) as replica:
            assert (await replica.sync()).format == FORMAT
            (entry,) = log_replicas.entries.values()
            assert entry[0] == FORMAT and records.Upgrade(FORMAT) in decode_entry(entry)

    asyncio.run(main())


@pytest.mark.parametrize("mark", [b"", *(bytes([n]) for n in range(1, FORMAT + 2) if n != FORMAT)])
def test_a_call_of_another_format_is_refused_by_name_and_stops_changes(mark):
    async def beat(call, body):
        return "answered"

    async def main():
        dispatcher, grant = Dispatcher("node-1", lambda _: None), Grant({"": {Pulse: beat}}, "")
        dispatcher.understand([Pulse])
        own = encode_call(Pulse())
        assert (await dispatcher.answer(grant, memoryview(own), b""))[1].value == "answered"
        dispatcher.require_one_release(60)
        kind, reply = await dispatcher.answer(grant, memoryview(mark + own[1:]), b"")
        assert kind == MessageKind.PROBLEM and f"node-1 runs format {FORMAT}" in reply.value.message
        with pytest.raises(Unavailable, match="cannot work beside this one"):
            dispatcher.require_one_release(60)

    asyncio.run(main())
