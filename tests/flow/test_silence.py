"""Which machines count as silent, so that going round them costs no hedge."""

from types import SimpleNamespace

import pytest

from cubelake.flow import silence


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(silence, "runtime", lambda: clock)
    return clock


def test_a_machine_is_silent_until_it_answers_any_call(clock):
    silences = silence.Silences()
    silences.begin("a")
    assert not silences.is_silent("a")
    clock.now = 1
    silences.end("a", answered=False)
    silences.begin("a")
    silences.begin("a")
    assert silences.is_silent("a")
    silences.end("a", answered=True)
    assert not silences.is_silent("a")


@pytest.mark.parametrize(("machines", "is_silent"), [("ab", True), ("abc", False)])
def test_many_late_machines_are_a_busy_site(clock, machines, is_silent):
    silences = silence.Silences()
    for machine in machines:
        silences.begin(machine)
    clock.now = 1
    assert silences.is_silent("a") == is_silent
