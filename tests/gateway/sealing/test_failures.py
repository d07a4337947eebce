"""What the status says of a volume that could not be sealed."""

from types import SimpleNamespace

import pytest

from cubelake.config import Settings
from cubelake.errors import Conflict
from cubelake.gateway.upkeep.sealing.sealer import Sealer
from cubelake.host.process import Background


@pytest.mark.parametrize("end", [lambda sealer: sealer.forget(7), Sealer.stand_down])
def test_a_failure_goes_with_its_volume_or_with_the_duty_to_seal_it(end):
    background = Background()
    sealer = Sealer(None, None, None, None, None, Settings(), background, None, None, len)
    job = SimpleNamespace(builder=SimpleNamespace(name="node"), volumes=[7])
    sealer._note_failure(job, Conflict("some of it has expired meanwhile"))
    assert background.failures.current()
    end(sealer)
    assert not background.failures.current()
