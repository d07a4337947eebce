"""Nothing is written that an older process would misread, and nothing newer is passed over."""

import asyncio

import msgspec
import pytest

from cubelake.catalog import records
from cubelake.catalog.entries import compress, decode_entry
from cubelake.catalog.older_formats import as_written_in, format_needed
from cubelake.catalog.state import checkpoints
from cubelake.catalog.state.tables import Tables
from cubelake.errors import CubelakeError, Unavailable
from cubelake.gateway.runs.calls import StepCounts
from cubelake.node.calls import Pulse
from cubelake.transport.call import encode_call, without_format
from tests.catalog.test_replica import LogReplicas, gateway


class Novel(records.Record):
    pass


def test_a_site_leaves_format_1_before_it_serves_and_then_writes_format_5(tmp_path):
    async def main():
        log_replicas = LogReplicas(format=1)
        async with gateway(tmp_path / "catalog", log_replicas) as replica:
            assert (await replica.sync()).format == 5
            assert msgspec.msgpack.decode(log_replicas.checkpoint.state)["rest"][0] == 1
            await replica.propose(records.Drain("a", True))
            assert {entry[0] for entry in log_replicas.entries.values()} == {5}
            await replica.checkpoint()
            assert msgspec.msgpack.decode(log_replicas.checkpoint.state)["rest"][0] == 5
            with pytest.raises(Unavailable, match="needs format 6"):
                await replica.propose(Novel())

    asyncio.run(main())


def test_a_later_type_is_noticed_inside_a_record():
    assert format_needed(records.Commit([], [records.Lengthen("a", 1, 2, 3.0)], {})) == 5
    assert format_needed(records.Commit([], [], {}, at=1.0)) == 5
    assert format_needed(records.Commit([], [], {}, copied=True)) == 5
    assert format_needed(records.Commit([], [Novel()], {})) == 6


def test_a_later_field_needs_the_newest_format_if_it_is_set_and_is_left_out_before():
    class Drain(records.Drain):
        why: str = ""

    assert format_needed(Drain("a", True)) == 5
    assert format_needed(Drain("a", True, "old")) == 6
    assert as_written_in(5, [Drain("a", True)]) == [["Drain", "a", True]]


@pytest.mark.parametrize(
    ("version", "record"),
    [(7, ["Drain", "a", True]), (2, ["Drop", 1, "more"]), (2, ["Unheard", 1])],
)
def test_an_entry_that_is_not_wholly_understood_is_refused(version, record):
    with pytest.raises(CubelakeError, match="this release"):
        decode_entry(compress(msgspec.msgpack.encode((bytes(12), [record])), version))


def test_a_checkpoint_with_an_unknown_table_is_refused():
    sections = msgspec.msgpack.decode(checkpoints.pack(Tables()))
    sections["rest"] = compress(msgspec.msgpack.encode({"unheard": 1}), 2)
    with pytest.raises(msgspec.ValidationError, match="unheard"):
        checkpoints.unpack(msgspec.msgpack.encode(sections))


def test_a_call_of_a_newer_format_cannot_be_read_as_an_older_one():
    unmarked = memoryview(msgspec.msgpack.encode(Pulse(1)))
    assert msgspec.msgpack.decode(without_format(unmarked), type=Pulse) == Pulse(1)
    with pytest.raises(msgspec.DecodeError):
        msgspec.msgpack.decode(encode_call(Pulse(2)), type=Pulse)
    head = without_format(memoryview(encode_call(Pulse(2))))
    assert msgspec.msgpack.decode(head, type=Pulse) == Pulse(2)
    with pytest.raises(Unavailable, match="format 7"):
        without_format(memoryview(encode_call(Pulse(7))))


def test_the_last_release_does_not_take_an_upgraded_site_for_one_of_format_2():
    assert msgspec.to_builtins(StepCounts()).get("format", 2) >= 4
