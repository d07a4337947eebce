"""The rules of docs/cached-copies.md. See scenes.py."""

import functools
import time

import pytest

import cubelake
from cubelake.errors import Incomplete, StorageFull
from cubelake.node.copies.cached import FOLDER
from tests.lake import PARAMS, Simulation
from tests.simulation.scenes import scene_in

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUN, CORRECTED, DAYS = Simulation(nside=32), Simulation(nside=32, seed=1), range(8)
CHOSEN, OTHER = PARAMS
BY_VARIABLE = {"keys": {"param": CHOSEN}}


def start(cluster, *rules, nodes=4, capacity=None, **settings):
    settings |= {"cached_copies": list(rules), "seal_after": 600}
    cluster.configure(sites=["orca"], gateways=2, nodes=nodes, settings=settings, capacity=capacity)
    cluster.start(*cluster.names())
    return cluster.connect(timeouts=cubelake.Timeouts(retry=0))


def save(lake, days, run=RUN, **terms):
    lake.ingest(run.steps(days), **terms)
    lake.seal()
    time.sleep(8)


def total(lake, counter):
    time.sleep(1.5)
    return sum(node["counters"].get(f"cached_{counter}", 0) for node in lake.status()["nodes"])


def from_cache(lake, days, params=PARAMS, run=RUN, **options):
    """Checks a download, and returns how many of its fields the cached copies gave."""
    before, answer = total(lake, "fields_read"), lake.download(run.request(days, params), **options)
    due = [run.field(day, param) for day in days for param in params]
    assert sorted(map(bytes, answer.messages())) == sorted(due)
    return total(lake, "fields_read") - before


def files(cluster, *nodes, kind="data"):
    folders = map(cluster.data, nodes or cluster.names(role="node"))
    return [path for folder in folders for path in sorted(folder.glob(f"v1/{FOLDER}/*.{kind}"))]


def on_disk(cluster, days=DAYS):
    """Returns each field as often as a cached copy has its bytes."""
    held = b"".join(path.read_bytes() for path in files(cluster))
    fields = ((day, param) for day in days for param in PARAMS)
    return [field for field in fields for _ in range(held.count(RUN.field(*field)))]


def keeper(cluster):
    (name,) = (name for name in cluster.names(role="node") if files(cluster, name))
    return name


@scene()
def one_copy_of_the_chosen_variable_stays_and_serves(cluster):
    lake = start(cluster, BY_VARIABLE, {"keys": {"param": OTHER, "expver": "0002/0003"}})
    save(lake, DAYS)
    assert on_disk(cluster) == [(day, CHOSEN) for day in DAYS]
    assert from_cache(lake, DAYS) == len(DAYS)
    assert from_cache(lake, [1, 2, 6], [CHOSEN]) == 3
    assert from_cache(lake, DAYS, [OTHER]) == 0
    RUN.check_readable(lake, DAYS)


@scene()
def the_newest_steps_move_on_and_outlast_merges(cluster):
    lake, stripes = start(cluster, {"newest": 10}), []
    for first in range(0, 40, 8):
        save(lake, range(first, first + 8))
        stripes.append(len({path.name for path in cluster.folder.rglob("*.shard")}))
    assert stripes[-1] < len(stripes)
    assert on_disk(cluster, range(40)) == [(day, own) for day in range(30, 40) for own in PARAMS]
    assert from_cache(lake, range(40)) == 20
    save(lake, [3], CORRECTED, replace=True)
    assert from_cache(lake, [3], run=CORRECTED) == 0


@scene()
def corrections_and_withdrawals_count_at_once(cluster):
    lake = start(cluster, {})
    save(lake, DAYS)
    before = lake.download(RUN.request([2])).snapshot
    lake.ingest(CORRECTED.steps([2]), replace=True)
    assert from_cache(lake, [2], run=CORRECTED) == 0
    lake.seal()
    assert from_cache(lake, [2], run=CORRECTED) == 2
    assert from_cache(lake, [2], as_of=before) == 2
    lake.withdraw(RUN.request([3]), "wrong")
    with pytest.raises(Incomplete, match="withdrawn"):
        lake.download(RUN.request([3, 4]))
    lake.reinstate(RUN.request([3]))
    assert from_cache(lake, [3]) == 2


@scene("running", "stopped")
def a_field_leaves_the_cache_when_it_expires(cluster, how):
    lake = start(cluster, BY_VARIABLE)
    save(lake, DAYS, expires="40s")
    lake.extend(RUN.request([6, 7]), "120s")
    node = keeper(cluster)
    if how == "stopped":
        cluster.kill(node)
    time.sleep(50)
    if how == "stopped":
        cluster.start(node)
        time.sleep(10)
    assert on_disk(cluster) == [(6, CHOSEN), (7, CHOSEN)]
    assert from_cache(lake, [6, 7]) == 2
    time.sleep(90)
    assert not (files(cluster) or files(cluster, kind="table") or total(lake, "bytes"))


@scene("a flipped bit", "a damaged table", "a short file", "a lost file", "another volume's files")
def the_stripe_serves_what_a_copy_has_lost(cluster, how):
    lake = start(cluster, BY_VARIABLE)
    save(lake, DAYS)
    (data,), (table,) = files(cluster), files(cluster, kind="table")
    held, rows = bytearray(data.read_bytes()), bytearray(table.read_bytes())
    if how == "a flipped bit":
        held[held.index(RUN.field(5, CHOSEN)) + 1000] ^= 1
    elif how == "a damaged table":
        rows = bytes(len(rows) - 1)
    elif how == "a short file":
        held = held[:100]
    elif how == "another volume's files":
        save(lake, DAYS, Simulation("0002", nside=32))
        (other,) = set(files(cluster)) - {data}
        held, rows = other.read_bytes(), other.with_suffix(".table").read_bytes()
    data.write_bytes(held)
    table.write_bytes(rows)
    if how == "a lost file":
        data.unlink()
    for _ in range(2):
        assert from_cache(lake, DAYS) == (7 if how == "a flipped bit" else 0)
    if how == "a flipped bit":
        assert total(lake, "damaged_fields") == 1
    assert not (lake.status()["missing_copies"] or lake.status()["lost_fields"])


@scene("kill", "pause")
def its_node_may_go_and_return(cluster, how):
    lake = start(cluster, BY_VARIABLE)
    save(lake, DAYS)
    getattr(cluster, how)(node := keeper(cluster))
    began = time.monotonic()
    assert [*map(bytes, lake.download(RUN.request([1], [CHOSEN])).messages())] == [
        RUN.field(1, CHOSEN)
    ]
    assert time.monotonic() - began < 3
    (cluster.start if how == "kill" else cluster.resume)(node)
    time.sleep(30)
    assert from_cache(lake, DAYS) == len(DAYS)


@scene()
def it_outlasts_a_restart_and_goes_with_its_rule(cluster):
    def restart(*rules):
        cluster.kill(*cluster.names())
        lake = start(cluster, *rules)
        time.sleep(15)
        return lake

    save(start(cluster, {}), DAYS)
    assert from_cache(restart({}), DAYS) == 2 * len(DAYS)
    assert from_cache(restart(BY_VARIABLE), DAYS) == len(on_disk(cluster)) == len(DAYS)
    assert from_cache(restart(), DAYS) == len(files(cluster)) == 0


@scene()
def the_oldest_give_way_to_the_budget(cluster):
    capacity, budget = 100_000_000, 1.5 * len(RUN.steps(DAYS))
    lake = start(cluster, {}, nodes=1, capacity=capacity, cached_share=budget / capacity)
    for first in 0, 8:
        save(lake, range(first, first + 8))
    save(lake, range(16, 32))  # It is too large to keep, and displaces nothing.
    assert 0 < total(lake, "bytes") <= budget
    assert [from_cache(lake, days) for days in (DAYS, range(8, 16), range(16, 32))] == [0, 16, 0]


@scene()
def a_filling_disk_gives_their_room_to_ingest(cluster):
    lake = start(cluster, {}, nodes=1, capacity=3_000_000, cached_share=0.5)
    save(lake, range(4))
    (node,), cached, first = lake.status()["nodes"], [], 4
    stored = sum(path.stat().st_blocks * 512 for path in cluster.folder.rglob("*.shard"))
    assert total(lake, "bytes") and node["used_bytes"] == stored
    with pytest.raises(StorageFull):
        while first < 400:
            save(lake, range(first, first + 4))
            cached.append(total(lake, "bytes"))
            first += 4
            assert cached[-1] + lake.status()["nodes"][0]["used_bytes"] < 3_000_000
    assert cached[-1] < max(cached) / 2
    assert 0 < from_cache(lake, range(first)) < first


@scene()
def they_go_when_something_else_fills_the_disk(cluster):
    lake = start(cluster, {})
    save(lake, DAYS)
    cluster.processes.disk(cluster.data(keeper(cluster))).room = 0
    time.sleep(5)
    assert from_cache(lake, DAYS) == len(files(cluster)) == 0


@scene()
def a_drained_disk_keeps_none(cluster):
    lake = start(cluster, {}, nodes=5)
    save(lake, DAYS)
    cluster.call("POST", "/v1/admin/drain", {"node": keeper(cluster)})
    time.sleep(30)
    assert from_cache(lake, DAYS) == len(files(cluster)) == 0


@scene()
def a_site_keeps_them_by_its_own_rules_and_copies_draw_on_them(cluster):
    settings = {"cached_copies": [{"site": "orca"}]}
    cluster.configure(sites=["orca", "lynx"], gateways=1, nodes=1, settings=settings)
    cluster.start(*cluster.names())
    orca, lynx = map(cluster.connect, ("orca", "lynx"))
    save(orca, DAYS)
    lynx.copy({"expver": RUN.expver}, "lynx", "1y")
    lynx.seal()
    assert total(orca, "fields_read") == 2 * len(DAYS)
    assert from_cache(lynx, DAYS) == total(lynx, "bytes") == 0
