"""The site's time, as a gateway works it out from its nodes' heartbeats."""

import asyncio

import pytest

from cubelake.config import GatewayConfig, MemberConfig, NodeConfig, Settings, SiteConfig
from cubelake.membership.clocks import JUMP, MARGIN, ClockNote, SiteClock
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import Vitals
from cubelake.runtime import Runtime
from cubelake.transport import Credentials, Peer

EPOCH, DAY = 1e9, 86400


@pytest.mark.parametrize(
    ("before_reading", "after_reading", "set_by"), [(0, 1.5, 0), (1.5, 0, 0), (0, 0, -9), (0, 0, 9)]
)
def test_a_slow_heartbeat_moves_no_clock(monkeypatch, before_reading, after_reading, set_by):
    now, nodes = [0.0], Nodes("kestrel", Credentials(b"secret"), Settings(), background=None)
    monkeypatch.setattr(Runtime, "monotonic", staticmethod(lambda: now[0]))
    monkeypatch.setattr(Runtime, "wall_time", staticmethod(lambda: EPOCH + now[0]))
    monkeypatch.setattr(Peer, "warm", lambda _: None)

    def beat_all(before, after, offset):
        async def beat(node, _):
            now[0] += before
            node.vitals = Vitals(1, EPOCH + now[0] + offset, 0, 0, 0, [], {})
            now[0] += after

        for node in nodes.all.values():
            node._beat = beat
            asyncio.run(node.check())

    for name in "abc":
        nodes.add(NodeConfig(name=name, host="127.0.0.1", port=1, data=""))
    beat_all(0, 0, 0)
    beat_all(before_reading, after_reading, set_by)
    assert nodes.now() == nodes.clock.passed_by_most() == EPOCH + now[0] + set_by


class Site:
    """Machines whose clocks are each some seconds ahead, and a catalog that keeps the notes."""

    def __init__(self, monkeypatch, machines):
        self.elapsed, self.errors, self.note = 0.0, [0] * machines, None
        monkeypatch.setattr(Runtime, "monotonic", staticmethod(lambda: self.elapsed))
        self.boots = 0
        monkeypatch.setattr(Runtime, "boot", lambda _: f"boot {self.boots}")
        self.restart()
        self.run(1)

    @property
    def true_time(self):
        return EPOCH + self.elapsed

    def restart(self):
        self.clock = SiteClock(self.readings, lambda: self.note)

    def reboot(self):
        self.boots += 1
        self.restart()
        self.clock.judged()  # as a gateway does when it starts

    def readings(self):
        return [[] if error is None else [self.true_time + error] for error in self.errors]

    def run(self, seconds):
        for _ in range(rounds := int(seconds // 600) + 1):
            self.elapsed += seconds / rounds
            self.note = self.clock.note_due() or self.note
            self.clock.now()


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("jump", [30 * DAY, -30 * DAY, 2 * JUMP])
@pytest.mark.parametrize(("machines", "wrong"), [(1, 1), (2, 1), (2, 2), (3, 1), (3, 2), (4, 2)])
def test_no_jump_expires_a_step_early(monkeypatch, machines, wrong, jump, restarts):
    site = Site(monkeypatch, machines)
    site.errors[:wrong] = [jump] * wrong
    for _ in range(4):
        if restarts:
            site.restart()
        site.run(DAY / 2)
        assert site.clock.surely_passed() <= site.true_time + 0.001
        assert site.clock.now() >= site.true_time - JUMP  # by which a new step's expiry is set
    site.errors = [0] * machines
    site.run(1)
    assert site.clock.surely_passed() == site.clock.now() == site.true_time
    assert not site.note.jump


@pytest.mark.parametrize("errors", [[30 * DAY, 0], [30 * DAY, 0, None], [-30 * DAY, 0]])
def test_the_steady_time_breaks_a_tie(monkeypatch, errors):
    site = Site(monkeypatch, len(errors))
    site.errors = errors
    assert site.clock.now() == site.true_time


def test_steps_go_on_expiring_after_an_outage_and_catch_up_only_at_an_operator_s_word(monkeypatch):
    site = Site(monkeypatch, 3)
    site.elapsed += 10 * DAY
    site.restart()
    site.run(30 * DAY)
    assert site.clock.now() == site.true_time
    assert site.clock.surely_passed() == pytest.approx(site.true_time - 10 * DAY, abs=JUMP)
    site.note = ClockNote(site.true_time)
    assert site.clock.surely_passed() == site.true_time


def test_a_second_jump_is_doubted_like_the_first(monkeypatch):
    site = Site(monkeypatch, 1)
    for jump in 10 * DAY, 40 * DAY:
        site.errors = [jump]
        site.run(2.9 * DAY)
        assert site.clock.surely_passed() == pytest.approx(site.true_time, abs=1)


def test_one_slow_machine_of_two_never_sets_the_site_s_time(monkeypatch):
    site = Site(monkeypatch, 2)
    site.errors = [0, -30 * DAY]
    site.run(10 * DAY)
    assert site.clock.now() == site.true_time and site.note.jump


def test_small_jumps_add_up(monkeypatch):
    site = Site(monkeypatch, 1)
    for count in range(1, 100):
        site.errors = [count * 0.8 * JUMP]
        site.run(3)
        assert site.true_time - 1 <= site.clock.surely_passed() <= site.true_time + JUMP + 60
    site.errors = [0]
    site.run(3)
    assert site.clock.surely_passed() == site.true_time and not site.note.jump


def test_short_outages_that_are_days_apart_delay_nothing(monkeypatch):
    site = Site(monkeypatch, 1)
    for _ in range(5):
        site.elapsed += JUMP / 2
        site.restart()
        assert site.clock.surely_passed() == site.true_time
        site.run(DAY)


def test_a_gateway_that_has_rebooted_notes_the_time_at_once(monkeypatch):
    """Otherwise a restart just afterwards could not tell the age of the last note."""
    site = Site(monkeypatch, 1)
    site.reboot()
    site.run(1)
    site.elapsed += 30
    site.restart()
    assert site.clock.surely_passed() == site.true_time


def test_quick_reboots_delay_expiry_by_their_length_and_in_the_end_by_a_minute(monkeypatch):
    site = Site(monkeypatch, 1)
    for late in 30, 60, 60, 60:
        site.elapsed += 30
        site.reboot()
        site.run(DAY)
        assert site.clock.surely_passed() == pytest.approx(site.true_time - late, abs=1.1)
    site.note = ClockNote(site.true_time)
    assert site.clock.surely_passed() == site.true_time


@pytest.mark.parametrize("start", [Site.restart, Site.reboot])
@pytest.mark.parametrize("ahead", [120, 50 * 60])
def test_a_small_jump_across_restarts_of_the_whole_site_expires_nothing_early(
    monkeypatch, ahead, start
):
    site = Site(monkeypatch, 3)
    site.errors = [ahead, ahead, 0]
    for _ in range(3):
        start(site)
        site.run(100)
        assert site.true_time - 1 <= site.clock.surely_passed() <= site.true_time + 4


@pytest.mark.parametrize("start", [Site.restart, Site.reboot])
def test_half_a_minute_s_jump_across_a_start_expires_nothing_early(monkeypatch, start):
    site = Site(monkeypatch, 3)
    site.errors = [30, 30, 0]
    for _ in range(3):
        start(site)
        assert site.clock.surely_passed() <= site.true_time + 0.001
        site.run(DAY)
        assert site.clock.surely_passed() <= site.true_time + 0.001


def test_expiry_catches_up_after_an_outage_by_itself_or_at_an_operator_s_word(monkeypatch):
    site = Site(monkeypatch, 1)
    site.elapsed += 600
    site.reboot()
    site.run(30)
    assert site.clock.surely_passed() == pytest.approx(site.true_time - 600, abs=1)
    site.run(DAY)
    assert site.clock.surely_passed() == pytest.approx(site.true_time - MARGIN, abs=0.01)
    site.elapsed += 600
    site.reboot()
    site.run(30)
    site.note = ClockNote(site.true_time)
    assert site.clock.surely_passed() == site.true_time


def test_a_minority_of_machines_tells_no_time_to_expire_by():
    clock = SiteClock(lambda: [[EPOCH] * 9, [], []], lambda: ClockNote(EPOCH), DAY)
    assert clock.passed_by_most() is clock.surely_passed() is None


@pytest.mark.parametrize(
    ("hosts", "domains", "machines"),
    [
        ("aaab", [None] * 4, "aaaab"),
        ("aaab", ["x", "x", "x", "y"], "aaaab"),
        ("abcd", ["x", "x", "x", None], "aabcd"),  # A rack has as many clocks as machines.
        ("aaab", ["x", "y", "z", "w"], "aaaab"),  # A domain for each disk makes no more clocks.
        ("aaaa", ["a"] * 4, "aaaaa"),
        ("aaaa", [None] * 4, "g0123"),  # a local cluster
    ],
)
def test_the_processes_of_a_host_are_one_machine(hosts, domains, machines):
    gateway = GatewayConfig(name="g", host="a", port=1, peer_port=2, data="")
    member = MemberConfig(name="g", host="a", port=1, peer_port=2, control_port=3, data="")
    nodes = [
        NodeConfig(name=str(number), host=host, port=1, data="", domain=domain)
        for number, (host, domain) in enumerate(zip(hosts, domains, strict=True))
    ]
    site = SiteConfig(gateways=[gateway], nodes=nodes, members=[member])
    assert "".join(map(site.machine_of, site.processes())) == machines + machines[0]


def test_a_small_jump_under_a_running_gateway_expires_nothing_early(monkeypatch):
    site = Site(monkeypatch, 3)
    site.run(1)
    site.errors = [50 * 60] * 3
    site.run(60)
    assert site.clock.now() == site.true_time + 50 * 60
    assert site.clock.surely_passed() == pytest.approx(site.true_time + 0.6, abs=0.01)
    site.run(4 * DAY)  # It was a correction, then.
    assert site.clock.surely_passed() == pytest.approx(site.true_time + 49 * 60, abs=0.01)


def after_an_outage(monkeypatch, seconds):
    site = Site(monkeypatch, 3)
    site.elapsed += seconds
    site.reboot()
    site.run(10)
    return site


@pytest.mark.parametrize("outage", [30, 1800, DAY])
@pytest.mark.parametrize(
    ("behind", "catches_up"),
    [([1], True), ([1, 0], True), ([1, 1, None], True), ([1, None], False), ([], False)],
)
def test_expiry_catches_up_with_an_outage_once_most_other_sites_bear_out_the_time(
    monkeypatch, outage, behind, catches_up
):
    site = after_an_outage(monkeypatch, outage)
    elsewhere = [None if one is None else site.true_time - one for one in behind]
    site.note = site.clock.borne_out(elsewhere) or site.note
    assert site.true_time - site.clock.surely_passed() >= 0
    assert (site.true_time - site.clock.surely_passed() < 2) == catches_up
    assert site.clock.borne_out(elsewhere) is None


@pytest.mark.parametrize("own_error", [0, 50, 1800, 30 * DAY])
@pytest.mark.parametrize("errors", [[0, 0], [0, 30 * DAY], [1800, 0], [-DAY, 0]])
def test_no_sites_wrong_clocks_expire_a_step_early_at_another(monkeypatch, own_error, errors):
    site = after_an_outage(monkeypatch, DAY)
    site.errors = [own_error] * 3
    site.note = site.clock.borne_out([site.true_time + one for one in errors]) or site.note
    assert site.clock.surely_passed() <= site.true_time
