"""Which nodes are asked to sync an entry, and which must, when machines fail."""

import asyncio

import pytest

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.holders import choose_holders
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.log.recovery_quorum import ReplicaStanding
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.config import MemberConfig, NodeConfig, Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.deposits import permit
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import Enrolled
from cubelake.scheduling.hedging import HedgeBudget
from cubelake.transport import Credentials, Peer

SEVEN = "a1 b1 c1 d1 e1 f1 g1"
TIERED, WITH_RESERVES = f"{SEVEN} af bf cf df ef ff gf", "a1 af b1 bf cf df ef"


def site_of(names, down="", holders="", retired=""):
    """A node's first letter is its machine, and it is flash if it ends in f."""
    nodes, state = Nodes("kestrel", Credentials(b"secret"), Settings(), background=None), State()
    nodes.log_copies, nodes.log_quorum = 3, 2
    for name in names.split():
        node = nodes.add(NodeConfig(name=name, host=name[0], port=1, data="", domain=name[0]))
        node.up, node.is_flash = name not in down.split(), name.endswith("f")
        node.tried.set()
    state.tables.log_holders = tuple(holders.split())
    state.tables.retired = frozenset(retired.split())
    return LogReplicas(nodes, lambda: View(state), Settings()), state


@pytest.fixture
def asked(monkeypatch):
    """The nodes that are called. Those of machine h hang."""
    names = []

    async def call(peer, *_):
        names.append(peer.name)
        if peer.name.startswith("h"):
            await asyncio.Event().wait()
        return bytes(16)

    monkeypatch.setattr(Peer, "call", call)
    monkeypatch.setattr(Peer, "ask", call)
    return names


def save(log_replicas):
    asyncio.run(asyncio.wait_for(log_replicas.save_entry(1, Mark(0, 0), b"entry"), 60))


@pytest.mark.parametrize(
    ("site", "outcome"),
    [
        ({"names": "a1 a2 a3 b1 c1", "down": "c1"}, "a1 b1 a2 a3"),
        ({"names": "a1 a2 a3 b1 c1", "down": "b1 c1"}, "waits for b1, c1"),
        ({"names": "a1 a2 b1", "down": "b1"}, "waits for b1"),
        ({"names": "a1 a2 a3", "down": "a3"}, "a1 a2"),
        ({"names": SEVEN}, "a1 b1 c1 d1 e1"),
        ({"names": SEVEN, "holders": "b1 f1 g1"}, "b1 f1 g1 a1 c1"),
        ({"names": SEVEN, "holders": SEVEN}, SEVEN),
        ({"names": SEVEN, "holders": "b1 f1 g1", "down": "b1 f1"}, "waits for b1, f1"),
        # Hard disks take an entry if flash is too little, or too few of it work.
        ({"names": TIERED, "holders": WITH_RESERVES}, "cf df ef af bf ff gf"),
        ({"names": TIERED, "holders": WITH_RESERVES, "down": "af bf"}, "cf df ef ff gf"),
        ({"names": TIERED, "holders": WITH_RESERVES, "down": "af bf cf"}, "df ef ff gf a1 b1"),
        ({"names": TIERED, "holders": "a1 af b1 bf cf df"}, "a1 b1 cf df af bf ef ff"),
        # The config has shrunk.
        ({"names": "a1 b1 c1", "holders": "b1 c1 d1"}, "b1 c1 a1"),
        ({"names": "a1 b1 c1", "holders": "c1 d1 e1"}, "a1 b1 c1"),
        # Gateways of format 4 rely on these.
        ({"names": "a1 b1 c1 d1", "retired": "a1"}, "b1 c1 d1"),
        ({"names": "a1 b1 c1 d1", "retired": "a1", "down": "b1 c1"}, "waits for b1, c1"),
        ({"names": "a1 b1 c1", "retired": "a1"}, "a1 b1 c1"),
    ],
)
def test_an_entry_needs_holders_on_two_machines(asked, site, outcome):
    log_replicas, _ = site_of(**site)
    if outcome.startswith("waits"):
        with pytest.raises(Unavailable, match=f"{outcome}$"):
            save(log_replicas)
    else:
        save(log_replicas)
        assert asked == outcome.split()


@pytest.mark.parametrize(
    ("others", "turns"),
    [
        ("a2 d1 d2 e1 f1", ["d1 e1", "f1 d2", "e1 f1"]),
        ("a2 a3 b2 d1", ["d1 a2", "d1 b2", "d1 a3"]),
    ],
)
def test_two_other_machines_take_turns_to_keep_each_entry(asked, others, turns):
    log_replicas, _ = site_of(f"a1 b1 c1 {others}", holders="a1 b1 c1")
    for spares in turns:
        asked.clear()
        save(log_replicas)
        assert asked == f"a1 b1 c1 {spares}".split()


def test_the_holders_of_a_hung_machine_are_awaited_together_and_only_once(monkeypatch, asked):
    log_replicas, _ = site_of("h1 h2 b1 c1 d1")
    save(log_replicas)
    assert [node.name for node in log_replicas.holders() if node.is_overdue] == ["h1", "h2"]
    monkeypatch.setattr("cubelake.catalog.log.log_replicas.lag_limit", lambda _: 3600)
    save(log_replicas)


def doubt_without(silent, names=SEVEN, has_disk_of={}, running="b1"):  # noqa: B006
    """The site's holders were a1, b1 and c1, and all but one node have restarted."""
    log_replicas, state = site_of(names, silent, holders="a1 b1 c1")
    state.tables.disks = {name: Enrolled(name, name, 1) for name in SEVEN.split()}
    standings = [
        ReplicaStanding(name, name[0], False)
        if name in silent
        else ReplicaStanding(name, name[0], True, logged=9, serial=has_disk_of.get(name, name))
        for name in names.split()
    ]
    standings = [one._replace(confirmed=one.name == running) for one in standings]
    return log_replicas.doubt(standings, state) or ""


def test_every_disk_is_awaited_if_no_holder_has_kept_running():
    assert "waits for d1, e1," in doubt_without("d1 e1", running="f1")


def test_a_reserve_that_has_kept_running_does_not_vouch_for_the_holders_on_flash():
    log_replicas, state = site_of(TIERED, "ff gf", holders=WITH_RESERVES)
    state.tables.disks = {name: Enrolled(name, name, 1) for name in TIERED.split()}
    standings = [
        ReplicaStanding(name, name[0], name not in "ff gf", 9, confirmed=name == "a1", serial=name)
        for name in TIERED.split()
    ]
    assert "waits for ff, gf," in log_replicas.doubt(standings, state)


def test_only_holders_are_awaited_if_one_has_kept_running():
    assert not doubt_without("d1 e1 f1 g1")
    assert "waits for c1," in doubt_without("c1 d1")


def test_any_node_is_awaited_once_a_holders_disk_has_changed_places():
    assert "waits for d1," in doubt_without("d1", has_disk_of={"a1": "d1"})
    assert not doubt_without("d1", has_disk_of={"e1": "d1"})


def test_a_new_name_is_awaited_if_a_holders_has_left_the_config():
    assert "waits for x1," in doubt_without("x1 d1", SEVEN.replace("a1", "x1"))
    assert not doubt_without("d1", SEVEN.replace("a1", ""))
    assert not doubt_without("x1", f"{SEVEN} x1")


def chosen(names, present="", unfit="", log="", store=""):
    members = [
        MemberConfig(name=host, host=host, port=1, peer_port=2, control_port=3, data="")
        for host in store.split()
    ]
    site = SiteConfig(gateways=[], nodes=[], members=members, log=log.split())
    nodes = [*site_of(names)[0]._nodes.all.values()]
    return " ".join(choose_holders(site, nodes, present.split(), lambda n: n.name not in unfit))


@pytest.mark.parametrize(
    ("site", "holders"),
    [
        ({"names": SEVEN, "store": "e f g"}, "a1 b1 e1 f1 g1"),
        ({"names": SEVEN, "present": "c1 d1 e1 f1 g1"}, "c1 d1 e1 f1 g1"),
        ({"names": SEVEN, "present": "c1 d1 e1 f1 g1", "unfit": "a1 d1"}, "b1 c1 e1 f1 g1"),
        ({"names": "a1 a2 a3 b1 b2 b3 c1 c2 c3"}, "a1 a2 b1 b2 c1"),
        ({"names": f"{SEVEN} g2", "log": "b f g2"}, "b1 f1 g2"),
        ({"names": SEVEN, "log": "b f g", "unfit": "f1"}, "a1 b1 g1"),
        # Three machines are kept, so that one more can fail.
        ({"names": "a1 b1 c1", "unfit": "a1"}, "a1 b1 c1"),
        ({"names": "a1 a2 b1 c1", "present": "a2 b1 c1", "unfit": "a1 a2"}, "a2 b1 c1"),
        ({"names": "a1 b1 c1 d1 e1", "unfit": "a1 b1"}, "c1 d1 e1"),
        ({"names": "a1 b1 c1 d1", "present": "b1 c1 d1", "unfit": "a1 d1"}, "b1 c1 d1"),
        ({"names": "a1 a2 a3 b1 c1 d1", "log": "a1 a2 a3"}, "a1 a2 a3 b1 c1"),
        ({"names": SEVEN, "log": "g"}, "a1 b1 g1"),
        ({"names": TIERED}, WITH_RESERVES),
        ({"names": TIERED, "present": WITH_RESERVES, "unfit": "af"}, "b1 bf c1 cf df ef ff"),
        ({"names": TIERED, "log": "e f g"}, "e1 ef f1 ff gf"),
        ({"names": "af bf cf"}, "af bf cf"),
    ],
)
def test_which_holders_are_chosen_and_that_they_then_stay(site, holders):
    assert chosen(**site) == holders
    assert chosen(**site | {"present": holders}) == holders


@pytest.mark.parametrize(("blank", "is_doubted"), [("d1", False), ("c1 d1", True)])
def test_a_rebuild_takes_no_blank_node_for_a_new_one(blank, is_doubted):
    log_replicas, state = site_of(names := "a1 b1 c1 d1")
    state.tables.disks = {name: Enrolled(name, name, 1) for name in ("a1", "b1")}
    standings = [
        ReplicaStanding(name, name[0], True, blank=name in blank, serial=name)
        for name in names.split()
    ]
    assert bool(log_replicas.doubt_rebuild(standings, state)) == is_doubted


@pytest.mark.parametrize(("blank", "is_doubted"), [("a1 b1", False), ("d1 b1", True)])
def test_a_rebuild_finds_a_holders_disk_in_another_node(blank, is_doubted):
    log_replicas, state = site_of(SEVEN, holders="a1 b1 c1")
    state.tables.disks = {name: Enrolled(name, name, 1) for name in SEVEN.split()}
    serials = {"a1": "d1", "d1": "a1"} | {name: f"new-{name}" for name in blank.split()}
    standings = [
        ReplicaStanding(name, name[0], True, blank=name in blank, serial=serials.get(name, name))
        for name in SEVEN.split()
    ]
    assert bool(log_replicas.doubt_rebuild(standings, state)) == is_doubted


def test_a_node_whose_heartbeat_is_late_holds_up_neither_an_entry_nor_a_permit(monkeypatch, asked):
    monkeypatch.setattr(NodeLink, "is_late", lambda node: node.name == "h1")
    monkeypatch.setattr("cubelake.catalog.log.log_replicas.lag_limit", lambda _: 3600)
    log_replicas, _ = site_of("h1 b1 c1 d1")
    save(log_replicas)
    asked.clear()
    asyncio.run(permit([*log_replicas._nodes.all.values()], 1, HedgeBudget()))
    assert asked == ["b1"]


def test_a_holder_that_is_drained_is_replaced_though_nothing_else_changes():
    log_replicas, state = site_of(SEVEN, holders="a1 b1 c1 d1 e1")
    site = SiteConfig(gateways=[], nodes=[])
    assert log_replicas.wanted_holders(site) == ["a1", "b1", "c1", "d1", "e1"]
    state.tables.draining.add("a1")
    assert log_replicas.wanted_holders(site) == ["b1", "c1", "d1", "e1", "f1"]
