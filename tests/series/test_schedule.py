from cubelake.node.series.building import FEWEST_STEPS
from cubelake.node.series.schedule import Schedule
from cubelake.node.series.segment import SEGMENT_STEPS, Slot

SLOT = Slot(1, 0, 0)


def builds(period):
    """The steps in each build, while a stream fills one slot."""
    schedule, built = Schedule(), []
    for step in range(1, SEGMENT_STEPS + 1):
        schedule.grew(SLOT, 1, step * period, to_its_end=step == SEGMENT_STEPS)
        if schedule.due((step + 0.99) * period + (step == SEGMENT_STEPS)):
            schedule.take(SLOT)
            schedule.built(SLOT, step)
            built.append(step)
    return built


def test_a_fast_stream_is_built_once():
    assert builds(0.01) == [SEGMENT_STEPS]


def test_a_slow_stream_is_not_rebuilt_over_and_over():
    for period in (1, 5, 60, 3600):
        built = builds(period)
        assert built[-1] == SEGMENT_STEPS
        assert len(built) > 2
        assert sum(built) < 2 * SEGMENT_STEPS


def test_large_fields_are_not_built_between_their_streams_steps():
    for period in (0.3, 5, 60, 900):
        schedule, built = Schedule(), []
        for step in range(1, 321):  # a volume's worth
            schedule.grew(SLOT, 1, step * period, to_its_end=False, large=True)
            if schedule.due((step + 1.2) * period):
                schedule.take(SLOT)
                if step >= FEWEST_STEPS:
                    schedule.built(SLOT, step)
                    built.append(step)
        assert len(built) == 1
        assert schedule.due(322.1 * period + 4) == [SLOT]


def test_a_tail_is_built_once_idle():
    schedule = Schedule()
    schedule.grew(SLOT, 365, 100, to_its_end=False)
    schedule.ask(SLOT, 100)
    assert (schedule.due(101), schedule.due(102)) == ([], [SLOT])
