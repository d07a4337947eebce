"""Sorting many new variables into steps, which threads share."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cubelake.client.write import survey as module
from cubelake.client.write.spool import Spool, chunks
from cubelake.client.write.survey import survey
from cubelake.errors import BadGrib
from cubelake.grib.isolation import Children
from cubelake.grib.messages.sections import only_field
from tests import gribs

NEW_YEAR = 1577836800


def levels(expver, count=60):
    """Each level at two steps, with an early level in between that is known by then."""
    keys = {"expver": expver, "typeOfLevel": "isobaricInhPa"}
    asked = [(own, step) for n in range(1, count) for own, step in [(n, 6), (1, n), (n, 12)]]
    steps = [(f"od_oper_{expver}_20200101-0000", NEW_YEAR, 3600 * step) for _, step in asked]
    return steps, [gribs.message(keys | {"level": own, "step": step}) for own, step in asked]


@pytest.mark.parametrize(("expver", "room"), [("sva1", 64 << 20), ("sva2", 20_000)])
def test_new_variables_keep_their_order_and_steps(expver, room, monkeypatch):
    monkeypatch.setattr(module, "PUT_OFF_BYTES", room)
    steps, messages = levels(expver)

    def through_one_buffer():
        buffer = bytearray(len(messages[0]))
        for message in messages:
            buffer[:] = message
            yield memoryview(buffer).toreadonly()

    found = list(survey(through_one_buffer(), {}, Spool()))
    assert [step for step, _ in found] == steps
    assert b"".join(chunks(kept for _, kept in found)) == b"".join(messages)


def test_a_bad_field_among_new_variables_is_named_by_its_place(tmp_path):
    _, messages = levels("sva3")
    bad = bytearray(messages[-3])
    only_field(bad).grid[6:10] = bytes(4)  # the number of cells
    path, before = tmp_path / "levels.grib", b"".join(messages[:-3])
    path.write_bytes(before + bad + messages[0])
    with pytest.raises(BadGrib, match=f"levels.grib: at byte {len(before)}: .*cells"):
        list(survey([path], {}, Spool()))


def test_further_children_join_after_so_many_calls():
    children = Children(size=2, time_limit=60, calls_each=5)
    seen = {children.call(os.getpid) for _ in range(4)}
    assert len(seen) == 1
    deadline = time.monotonic() + 60
    with ThreadPoolExecutor(4) as threads:
        while len(seen) < 2 and time.monotonic() < deadline:
            seen |= set(threads.map(children.call, [os.getpid] * 20))
        seen |= set(threads.map(children.call, [os.getpid] * 200))
    children.close()
    assert len(seen) == 2
