"""Each pass of a scrub reaches every volume in its turn."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.node.upkeep import DiskUpkeep

VOLUMES = list(range(1, 100))


def upkeep_with(journal, tmp_path):
    disk, repairer = Mock(numbers=lambda: VOLUMES, field_bytes=0, folder=tmp_path), AsyncMock()
    upkeep = DiskUpkeep(disk, None, repairer, repairer, lambda: journal, Settings())
    return upkeep, lambda: [call.args[0] for call in repairer.scrub.await_args_list]


def test_every_pass_takes_the_volumes_in_one_order(tmp_path):
    upkeep, scrubbed = upkeep_with(Mock(), tmp_path)
    for _ in range(5):
        asyncio.run(upkeep.scrub())
    assert sorted(first := scrubbed()[: len(VOLUMES)]) == VOLUMES
    assert scrubbed() == first * 5


def test_a_journal_that_cannot_be_read_is_reported_and_ends_no_pass(tmp_path):
    upkeep, scrubbed = upkeep_with(Mock(verify=Mock(side_effect=Unavailable("I/O"))), tmp_path)
    with pytest.raises(Unavailable):
        asyncio.run(upkeep.scrub())
    assert sorted(scrubbed()) == VOLUMES
