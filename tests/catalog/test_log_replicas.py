"""Which nodes are asked to sync an entry, and which must, when machines fail."""

import asyncio
import math

import pytest

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.belief import ReplicaStanding
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.config import NodeConfig, Settings
from cubelake.errors import Unavailable
from cubelake.flow.hedging import HedgeBudget
from cubelake.gateway.writing.deposits import permit
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import Enrolled
from cubelake.transport import Credentials, Peer

SILENCE = 0.01


@pytest.mark.parametrize("lost", [True, False], ids=["lost", "slow"])
def test_the_nodes_of_one_machine_are_not_awaited_one_after_another(monkeypatch, lost):
    credentials, settings, asked = Credentials(b"secret"), Settings(silence=SILENCE), []
    nodes = Nodes("kestrel", credentials, settings, background=None)
    nodes.log_copies, nodes.log_quorum = 3, 2
    for machine in "abcd":
        for disk in range(9):
            section = NodeConfig(
                name=f"{machine}{disk}", host="127.0.0.1", port=1, data="", domain=machine
            )
            nodes.add(section).up = True

    async def call(peer, *_):
        asked.append(peer.name)
        if peer.name.startswith("a"):
            await asyncio.sleep(2 * SILENCE)
            for disk in range(9 * lost):
                nodes.all[f"a{disk}"].close()
            raise Unavailable("no answer")

    monkeypatch.setattr(Peer, "call", call)
    for index in (1, 2):
        asyncio.run(
            LogReplicas(nodes, lambda: View(State())).save_entry(1, Mark(index - 1, 0), b"entry")
        )
    assert asked == ["a0", "b0", "c0", "d0", "b0", "c0", "d0"]


def test_a_hung_node_gets_a_stand_in_and_is_then_avoided(monkeypatch):
    nodes, asked = Nodes("kestrel", Credentials(b"secret"), Settings(), background=None), []
    nodes.log_copies, nodes.log_quorum = 3, 2
    for name in "abcd":
        nodes.add(NodeConfig(name=name, host="127.0.0.1", port=1, data="")).up = True

    async def call(peer, *_):
        asked.append(peer.name)
        if peer.name == "a":
            await asyncio.Event().wait()

    monkeypatch.setattr(Peer, "call", call)
    for index in (1, 2):
        asyncio.run(
            LogReplicas(nodes, lambda: View(State())).save_entry(1, Mark(index - 1, 0), b"entry")
        )
    assert asked == ["a", "b", "c", "d", "b", "c", "d"]


def site_of(names, down="", retired=""):
    """A node's first letter is its machine. Those that are down have been so for long."""
    nodes, state = Nodes("kestrel", Credentials(b"secret"), Settings(), background=None), State()
    nodes.log_copies, nodes.log_quorum = 3, 2
    for name in names.split():
        node = nodes.add(NodeConfig(name=name, host="127.0.0.1", port=1, data="", domain=name[0]))
        node.up, node.heard = name not in down.split(), -math.inf
        node.tried.set()
    state.tables.retired = frozenset(retired.split())
    return LogReplicas(nodes, lambda: View(state)), state


@pytest.mark.parametrize(
    ("names", "down", "retired", "outcome"),
    [
        ("a1 a2 a3 b1 c1", "c1", "", "a1 b1 a2"),
        ("a1 a2 a3 b1 c1", "b1 c1", "", "waits for b1, c1"),
        ("a1 a2 b1", "b1", "", "waits for b1"),
        ("a1 a2 a3", "a3", "", "a1 a2"),
        ("a1 b1 c1 d1", "", "a1", "b1 c1 d1"),
        ("a1 b1 c1 d1", "b1 c1", "a1", "waits for b1, c1"),
        ("a1 b1 c1", "", "a1", "a1 b1 c1"),  # The config has shrunk.
    ],
)
def test_an_entry_needs_two_machines_that_are_not_retired(
    monkeypatch, names, down, retired, outcome
):
    asked = []

    async def call(peer, *_):
        asked.append(peer.name)

    monkeypatch.setattr(Peer, "call", call)
    saving = site_of(names, down, retired)[0].save_entry(1, Mark(0, 0), b"entry")
    if outcome.startswith("waits"):
        with pytest.raises(Unavailable, match=f"{outcome}$"):
            asyncio.run(saving)
    else:
        asyncio.run(saving)
        assert asked == outcome.split()


@pytest.mark.parametrize(
    ("names", "down", "retired", "wanted"),
    [
        ("a1 b1 c1", "a1", "", ""),
        ("a1 a2 b1 c1", "a1 a2", "", "a1"),
        ("a1 b1 c1 d1 e1", "a1 b1", "", "a1 b1"),
        ("a1 b1 c1 d1", "a1 d1", "d1", "d1"),
        ("a1 b1 c1 d1", "", "d1", ""),
    ],
)
def test_silent_nodes_are_retired_while_three_machines_are_left(names, down, retired, wanted):
    assert site_of(names, down, retired)[0].to_retire() == set(wanted.split())


@pytest.mark.parametrize("serial", ["own", "retired"])
def test_a_retired_node_is_awaited_if_disks_have_changed_places(serial):
    log_replicas, state = site_of("a1 b1 c1 d1", "d1", "d1")
    state.tables.disks = {"own": Enrolled("a1", "a1", 1), "retired": Enrolled("d1", "d1", 1)}
    standings = [ReplicaStanding(name, name[0], True, logged=9) for name in ("b1", "c1")]
    standings.append(ReplicaStanding("a1", "a", True, logged=9, serial=serial))
    standings.append(ReplicaStanding("d1", "d", False))
    assert (log_replicas.doubt(standings, state) is None) == (serial == "own")


@pytest.mark.parametrize(("blank", "is_doubted"), [("d1", False), ("c1 d1", True)])
def test_a_rebuild_takes_no_blank_node_for_a_new_one(blank, is_doubted):
    log_replicas, state = site_of(names := "a1 b1 c1 d1")
    state.tables.disks = {name: Enrolled(name, name, 1) for name in ("a1", "b1")}
    standings = [
        ReplicaStanding(name, name[0], True, blank=name in blank, serial=name)
        for name in names.split()
    ]
    assert bool(log_replicas.doubt_rebuild(standings, state)) == is_doubted


def test_a_node_whose_heartbeat_is_late_is_asked_for_neither_an_entry_nor_a_permit(monkeypatch):
    asked = []

    async def call(peer, *_):
        asked.append(peer.name)
        return bytes(16)

    monkeypatch.setattr(Peer, "call", call)
    monkeypatch.setattr(Peer, "ask", call)
    monkeypatch.setattr(NodeLink, "is_late", lambda node: node.name == "a1")
    log_replicas, _ = site_of("a1 b1 c1 d1")
    asyncio.run(log_replicas.save_entry(1, Mark(0, 0), b"entry"))
    asyncio.run(permit([*log_replicas._nodes.all.values()], 1, HedgeBudget()))
    assert asked == ["b1", "c1", "d1", "b1"]
