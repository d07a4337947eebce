from cubelake.flow.overload import BURST, CALM, SHORT_LINE, Door


def test_a_burst_is_let_in_and_a_lasting_line_is_not():
    door = Door(patience=0.5)
    assert all(door.lets_in(waiting, BURST * waiting / 2000) for waiting in range(2000))
    assert not door.lets_in(2000, 1.5 * BURST)
    assert door.lets_in(SHORT_LINE - 1, 1.6 * BURST)
    assert not door.lets_in(SHORT_LINE, 1.7 * BURST)
    assert door.lets_in(2000, 2 * BURST + CALM)


def test_a_long_line_that_moves_quickly_is_no_overload():
    door = Door(patience=0.5)
    for tick in range(5000):
        door.note_served(tick / 1000)
        assert door.lets_in(400, tick / 1000)
