import pytest

from cubelake.gateway.coordinator.window import HALF_LIFE, USUAL_WINDOW, WIDEST_WINDOW, LinkWindow
from cubelake.runtime import Runtime


class Clock:
    now = 0.0


@pytest.fixture
def clock(monkeypatch):
    clock = Clock()
    monkeypatch.setattr(Runtime, "monotonic", lambda _: clock.now)
    return clock


def after(seconds, batches, is_short=True):
    one = LinkWindow()
    for _ in range(batches):
        one.note(seconds, is_short=is_short)
    return one


def test_long_answers_give_way_by_how_slow_short_ones_are(clock):
    widths = [after(seconds, 50).width() for seconds in (0.2, 0.4, 0.6, 0.9, 30)]
    assert widths == [WIDEST_WINDOW, WIDEST_WINDOW, 6, 3, 1]


def test_one_slow_answer_narrows_nothing(clock):
    assert after(1.0, 1).width() >= USUAL_WINDOW


def test_the_window_opens_again_once_no_short_answer_suffers(clock):
    narrowed = after(1.5, 50)
    assert narrowed.width() == 1
    clock.now += 2 * HALF_LIFE
    assert narrowed.width() == USUAL_WINDOW


def test_a_long_answer_on_a_slow_path_has_the_usual_window_until_batches_are_quick_again(clock):
    window = after(5.0, 50, is_short=False)
    assert window.width() == USUAL_WINDOW
    for _ in range(WIDEST_WINDOW):
        window.note(0.2, is_short=False)
    assert window.width() == WIDEST_WINDOW
