"""Where volumes go, and which copies a read asks, on a site without processes."""

import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from cubelake.errors import StorageFull, Unavailable
from cubelake.gateway.ingest.placing.volumes import OpenVolume, Volumes
from cubelake.gateway.locator import Located
from cubelake.gateway.reading.fetching.routing import share_among_copies
from cubelake.gateway.upkeep.decisions import growth
from cubelake.membership.waits import Pending
from cubelake.model.slices import VOLUME as IN_VOLUME
from cubelake.model.slices import expand
from cubelake.placement import ReplicatedLayout
from cubelake.placement.replica_sets import Predecessor
from cubelake.runtime import Runtime, runtime
from tests.gateway.placement.paper_site import VOLUME, VOLUME_STEPS, PaperSite, report


@pytest.fixture(autouse=True)
def seeded(monkeypatch):
    monkeypatch.setattr(Runtime, "random", random.Random(0))


def write(site, lanes, depth):
    """The lanes write side by side. Returns each one's volumes."""
    written = [[] for _ in range(lanes)]
    for _ in range(depth):
        for own in written:
            after = Predecessor(own[-1], site.holders(own[-1]), VOLUME) if own else None
            nodes = site.choose(VOLUME, after, closing=own[-1:])
            if own:
                site.close(own[-1])
            own.append(site.open(list(nodes)))
        busiest = Counter(name for own in written for name in site.holders(own[-1])).most_common(1)
        assert busiest[0][1] <= 2 + 6 * lanes / len(site.nodes.all)
    for own in written:
        site.close(own[-1])
    return written


def next_after(site, names):
    return list(site.choose(1, Predecessor(1, names, 0)))


@pytest.mark.parametrize("nodes", [30, 100, 300])
def test_a_request_calls_few_nodes_however_many_there_are(nodes):
    site = PaperSite(nodes)
    numbers = [number for own in write(site, 8, 32) for number in own]
    assert len(site.route(numbers)) <= 16


def test_a_long_series_moves_on_and_disks_fill_by_their_size():
    site = PaperSite(20, capacity=300 * VOLUME)
    for number in range(10):
        site.add_node(f"large{number}", 600 * VOLUME)
    written = write(site, 4, 800)
    assert min(node.room for node in site.nodes.up()) > 0.1  # of a site that has 0.2
    assert all(len({name for n in own for name in site.holders(n)}) > 15 for own in written)


def test_a_series_moves_to_added_nodes_before_its_small_ones_are_full():
    site = PaperSite(3, capacity=20 * VOLUME)
    site.add_node("added1", 100 * VOLUME)
    site.add_node("added2", 100 * VOLUME)
    own = [site.open(["n0", "n1", "n2"])]
    for _ in range(39):
        site.close(own[-1])
        nodes = site.choose(VOLUME, Predecessor(own[-1], site.holders(own[-1]), VOLUME))
        own.append(site.open(list(nodes)))
    assert {len(site.holders(number)) for number in own} == {3}


def test_the_lanes_of_one_stream_get_nodes_of_their_own():
    site = PaperSite(100)
    assert len({name for [n] in write(site, 32, 1) for name in site.holders(n)}) >= 90


def test_a_home_stays_in_three_domains():
    site = PaperSite(12, domains=3)
    for number in write(site, 1, 200)[0]:
        assert len({node.domain for node in site.nodes.holding(site.holders(number))}) == 3


@pytest.mark.parametrize(("trouble", "error"), [("down", Unavailable), ("full", StorageFull)])
def test_no_step_is_saved_in_one_domain_of_several(trouble, error):
    site = PaperSite(9, domains=3)
    others = [node for node in site.nodes.all.values() if node.domain != "rack0"]
    for node in others:
        node.shun()
    assert len({node.domain for node in site.choose(1).values()}) > 1
    for node in others:
        node.up = trouble != "down"
        report(node, free=0)
    with pytest.raises(error):
        site.choose(1)


@pytest.mark.parametrize("trouble", ["down", "shunned", "lagging", "draining", "fuller", "busy"])
def test_only_the_node_in_trouble_leaves_a_home(trouble):
    site, home = PaperSite(30), ["n1", "n2", "n3"]
    assert next_after(site, home) == home
    node = site.nodes.all["n2"]
    match trouble:
        case "down":
            node.up = False
        case "shunned":
            node.shun()
        case "lagging":
            node._note_lag(1.0)
        case "draining":
            site.state.tables.draining.add("n2")
        case "fuller":
            site.take_space(["n2"], 300 * VOLUME)
        case "busy":
            for other in range(10, 18, 2):
                site.open(["n2", f"n{other}", f"n{other + 1}"])
    *kept, added = next_after(site, home)
    assert kept == ["n1", "n3"] and added not in home


def test_of_two_marked_nodes_of_four_the_slower_is_avoided():
    site, home = PaperSite(4), ["n0", "n1", "n2"]
    slow, hiccuping = site.nodes.all["n0"], site.nodes.all["n1"]
    slow._note_lag(8.0)
    for node in (slow, hiccuping):
        node._note_lag(0.3)
    assert sorted(next_after(site, home)) == ["n1", "n2", "n3"]

    def is_left(*names):
        volume = OpenVolume(site.nodes.answering(names), None)
        return Volumes(site, site.nodes, None, site.settings)._could_do_better(volume)

    assert is_left(*home) and not is_left("n1", "n2", "n3")
    site.nodes.copies = 2
    assert is_left("n1", "n2") and not is_left("n2", "n3")


def test_a_node_that_has_not_answered_since_it_lagged_is_avoided_before_a_slower_one():
    site = PaperSite(4)
    site.nodes.all["n0"]._note_lag(8.0)
    site.nodes.all["n1"].note_overdue(0.3)
    assert sorted(next_after(site, ["n1", "n2", "n3"])) == ["n0", "n2", "n3"]


def test_repair_spreads_over_the_site_but_keeps_neighbours_together():
    site = PaperSite(40)
    number, volumes = site.open(["n0", "n1", "n2"]), site.state.tables.volumes
    site.state.tables.draining |= {"n0", "n3"}
    added, health = [], site.nodes.health()
    for first in range(1, 600 * VOLUME_STEPS, VOLUME_STEPS):
        volumes[number] = replace(volumes[number], spans=(("s", first, first),))
        added += growth(site.view, number, ReplicatedLayout(site.holders(number), 3), health)[
            -1
        ].disks[3:]
    assert len(added) == 600 and len(set(added[:6])) == 1
    assert len(set(added)) > 30 and not {"n0", "n1", "n2", "n3"} & set(added)


def test_each_piece_goes_once_to_a_holder_that_can_be_asked():
    site = PaperSite(40)
    numbers = [site.open(random.sample(sorted(site.nodes.all), 3)) for _ in range(300)]
    site.nodes.all["n0"].up, tried = False, frozenset(site.nodes.holding(["n1"]))
    routes = site.route(numbers * 2, tried=tried)
    asked = [(node.name, n) for node, own in routes.items() for n in own[:, IN_VOLUME].tolist()]
    assert sorted(number for _, number in asked) == sorted(numbers * 2)
    assert all(name in set(site.holders(n)) - {"n0", "n1"} for name, n in asked)
    with pytest.raises(Unavailable):
        site.route([site.open(["n0", "n1"])], tried=tried)


def test_every_copy_of_a_hot_series_serves_it():
    site = PaperSite(3)
    numbers = [site.open(["n0", "n1", "n2"]) for _ in range(10)]
    assert (
        len({node for cell in range(30) for node in site.route(numbers, cells=b"%d" % cell)}) == 3
    )
    assert len(site.route(numbers, cost=1e-4)) == 3  # A heavy read is shared out.
    [first] = site.route(numbers)
    first.reading = 0.02
    [second] = site.route(numbers)
    site.nodes.waits.begin(
        late := Pending(second.section.name, [second], runtime().monotonic() - 1.0, is_bulk=False)
    )
    site.nodes.waits.end(late, runtime().monotonic())
    [third] = site.route(numbers)
    assert len({first, second, third}) == 3


def test_hard_disks_share_a_volumes_fields_and_each_field_keeps_to_one_copy():
    site = PaperSite(4)
    number = site.open(["n0", "n1", "n2"])

    def takers(steps, tried=frozenset(), slow=()):
        located = Located(site.view, np.array([[number, 0, 0, steps, 1, 100]]))
        routes = share_among_copies(site.nodes, located, site.route([number]), tried, slow)
        fields = [(node.name, expand(own)) for node, own in routes.items()]
        assert all((own.row == own.position + 100).all() for _, own in fields)
        found = sorted((at, name) for name, own in fields for at in own.position.tolist())
        assert [at for at, _ in found] == list(range(steps))
        return [name for _, name in found]

    assert Counter(takers(30)) == {"n0": 10, "n1": 10, "n2": 10}
    assert takers(31)[:30] == takers(30)
    without = takers(30, frozenset(site.nodes.holding(["n1"])))
    assert set(without) == {"n0", "n2"}
    assert all(before in (now, "n1") for before, now in zip(takers(30), without, strict=True))
    assert takers(30, slow=site.nodes.holding(["n1"])) == without
    assert takers(30, slow=site.nodes.holding(["n0", "n1"])) == takers(30)
