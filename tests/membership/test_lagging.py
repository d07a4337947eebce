"""Which slow write marks its node, so that open volumes leave it."""

import asyncio

import pytest

from cubelake.config import NodeConfig, Settings
from cubelake.membership.lines import Lines
from cubelake.membership.node_link import NodeLink, UsualDisk
from cubelake.runtime import Runtime
from cubelake.transport import Credentials

FLASH, HARD_DISK = UsualDisk(2e-4, 0.002), UsualDisk(7e-3, 0.06)


@pytest.mark.parametrize(
    ("usual", "seconds", "lags"),
    [(FLASH, 0.6, True), (HARD_DISK, 0.6, False), (HARD_DISK, 3, True)],
)
def test_a_busy_hard_disk_does_not_lag(monkeypatch, usual, seconds, lags):
    clock = [1.0]
    monkeypatch.setattr(Runtime, "monotonic", lambda _: clock[0])

    async def write():
        clock[0] += seconds

    async def main():
        section = NodeConfig(name="node", host="localhost", port=1, data="")
        node = NodeLink(section, Lines.to(section, Credentials(b"secret")), Settings(), None)
        node.usual_disk = usual
        await node.race(write(), [0.02])
        return node.lag

    assert bool(asyncio.run(main())) == lags
