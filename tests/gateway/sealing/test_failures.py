"""What the status says of a volume that could not be sealed."""

import pytest

from cubelake.config import Settings
from cubelake.errors import Conflict
from cubelake.gateway.upkeep.sealing.sealer import Sealer
from cubelake.gateway.upkeep.worklist import Scheduler
from cubelake.host.process import Background


@pytest.mark.parametrize("end", [lambda sealer: sealer._backlog.forget(7), Sealer.stand_down])
def test_a_failure_goes_with_its_volume_or_with_the_duty_to_seal_it(end):
    background = Background()
    scheduler = Scheduler(None, 1, background)
    sealer = Sealer(None, None, None, None, None, Settings(), scheduler, None)
    scheduler.sealing.setbacks.note([7], Conflict("some of it has expired meanwhile"), 1.0)
    assert background.failures.current()
    end(sealer)
    assert not background.failures.current()
