"""When a site will be full."""

import numpy as np
import pytest

from cubelake.catalog.rules import filling
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream

DAY, NOW = 86400.0, 1.8e9


def taking_1000_bytes_a_day(kept_days):
    state = State()
    for at in np.arange(NOW - 20 * DAY, NOW, DAY / 50):
        filling.note_intake(state.tables, at, at + kept_days * DAY, 20)
    return state


def days_left(state, room):
    full = filling.full_at(state, NOW, room)
    return full and (full - NOW) / DAY


def test_a_site_fills_unless_its_intake_expires_first():
    assert days_left(taking_1000_bytes_a_day(365), 100_000) == pytest.approx(100, rel=0.01)
    assert days_left(taking_1000_bytes_a_day(28), 100_000) is None
    assert days_left(State(), 1) is None


def test_a_first_burst_is_not_taken_for_a_rate():
    state = State()
    filling.note_intake(state.tables, NOW - 20, NOW + 28 * DAY, 23_000_000)
    assert days_left(state, 10e9) is None
    assert days_left(state, 230e6) == pytest.approx(10, rel=0.01)


def test_what_expires_meanwhile_makes_room():
    state = taking_1000_bytes_a_day(365)
    expiries = np.array([NOW + 10 * DAY, NOW + 900 * DAY]).tobytes()
    stream = Stream("old", expiries=expiries, next_expiry=NOW + 10 * DAY, live_bytes=60_000)
    state.tables.streams["old"] = stream
    state.note_change(stream)
    assert days_left(state, 100_000) == pytest.approx(130, rel=0.01)
    assert days_left(state, 5_000) == pytest.approx(5, rel=0.01)
