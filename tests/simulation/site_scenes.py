"""What a request costs, and what it says, while a site is in trouble. See scenes.py."""

import asyncio
import functools
import re
import shutil
import threading
import time
from pathlib import Path

import pytest

import cubelake
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.log.replica import Replica
from cubelake.errors import BadRequest, Conflict, Incomplete, Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.host.process import request_id
from tests.lake import BOX, Simulation
from tests.simulation.scenes import scene_in

POINT = {"type": "timeseries", "points": [[50, 10]]}
DAYS, RUN = range(4), Simulation("0001", nside=2)
SCENES = {}
scene = functools.partial(scene_in, SCENES)


def start(cluster, sites=("kestrel", "orca", "lynx"), **shape):
    cluster.configure(sites=sites, nodes=1, copies=1, **{"gateways": 1} | shape)
    cluster.start(*cluster.names())
    return [cluster.connect(site, timeouts=cubelake.Timeouts(retry=0)) for site in sites]


def point(lake, **more):
    return lake.extract(RUN.in_full(DAYS, feature=POINT) | more)


def waits_of(lake, seconds, every=0.1):
    """Of points that are sent on time, whatever became of the earlier ones. All must be right."""
    waits, errors, threads = [], [], []

    def ask():
        began = time.monotonic()
        try:
            RUN.check(point(lake), DAYS)
        except Exception as error:
            errors.append(error)
        waits.append(time.monotonic() - began)

    for _ in range(round(seconds / every)):
        threads.append(threading.Thread(target=ask))
        threads[-1].start()
        time.sleep(every)
    for thread in threads:
        thread.join()
    assert not errors, errors
    return waits


@scene("pause", "kill")
def a_site_is_reached_through_its_last_gateway(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"], gateways=4)
    orca.ingest(RUN.steps(DAYS))
    time.sleep(2)
    kestrel = cubelake.connect(cluster.url("kestrel"), token=cluster.token)
    getattr(cluster, how)(*cluster.names("orca", "gateway")[:3])
    waits = waits_of(kestrel, 5, every=0.2)
    assert max(waits) < 4
    assert waits[-1] < 0.1


@scene()
def a_holder_without_nodes_is_not_waited_for_until_they_return(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"])
    lynx.ingest(RUN.steps(DAYS))
    cluster.kill(*(nodes := cluster.names("lynx", "node")))
    time.sleep(10)
    began = time.monotonic()
    lacking = orca.extract(RUN.request(DAYS, feature=POINT), partial=True).missing
    assert {(entry.reason, entry.site) for entry in lacking} == {("unreachable", "lynx")}
    assert time.monotonic() - began < 0.1
    cluster.start(*nodes)
    time.sleep(0.2)
    RUN.check(point(orca), DAYS)


EIGHT = ["kestrel", "orca", "lynx", "heron", "ibex", "marten", "otter", "wren"]
OTHER = Simulation("0002", nside=2)
RIVAL = Simulation("0001", nside=2, seed=1)
NO_RUN_NAMED = {"param": ["2t", "msl"], "date": "19900101/to/19900104", "feature": POINT}


def trouble(cluster, site, how):
    if how == "slow":
        for other in cluster.config.sites.keys() - {site}:
            cluster.links.set(site, other, delay=2.0, loss=0.0)
    elif how == "cut":
        for other in cluster.config.sites.keys() - {site}:
            cluster.links.cut(site, other)
    elif how == "empty":
        cluster.kill(*cluster.names(site, "node"))
    else:
        getattr(cluster, how)(*cluster.names(site))


def unreachable_for(lake, request):
    missing = lake.extract(request, partial=True).missing
    return {entry.site for entry in missing if entry.reason == "unreachable"}


@scene("kill", "pause", "empty", "slow")
def one_of_eight_sites_delays_only_the_points_that_meet_its_fault_first(cluster, how):
    kestrel, orca, *_, wren = start(cluster, EIGHT)
    orca.ingest(RUN.steps(DAYS))
    wren.ingest(OTHER.steps(DAYS))
    time.sleep(2)
    usual = max(waits_of(kestrel, 0.5))
    assert point(kestrel).unheard == point(kestrel).filled_in == []
    trouble(cluster, "wren", how)
    waits = waits_of(kestrel, 12, every=0.2)
    assert max(waits) < 0.3
    assert sum(wait > 2 * usual for wait in waits) <= 2, waits
    assert point(kestrel).unheard == ["wren"]


@scene()
def a_late_site_is_waited_for_once_it_may_hold_a_field(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    time.sleep(1)
    trouble(cluster, "lynx", "slow")
    named, first = point(orca), orca.extract(NO_RUN_NAMED)
    assert (named.unheard, first.unheard) == (["lynx"], [])
    RUN.check(point(orca, as_of=named.snapshot), DAYS)
    assert point(orca, date="all").unheard == point(orca, site="orca/lynx").unheard == []
    lacking = orca.extract(RUN.request(range(5), feature=POINT), partial=True).missing
    assert {entry.reason for entry in lacking} == {"absent"}

    cluster.links.set("orca", "lynx", delay=0.4, loss=0.0)
    lynx.ingest(OTHER.steps(DAYS))
    with pytest.raises(BadRequest, match="expver"):  # at once
        orca.extract(NO_RUN_NAMED)
    assert point(orca).unheard == ["lynx"]
    time.sleep(2)
    RUN.check(orca.extract(NO_RUN_NAMED, as_of=first.snapshot), DAYS)
    lynx.ingest(RUN.steps([9]))
    assert point(orca).unheard == []


@scene()
def a_late_site_is_waited_for_again_once_it_is_prompt(cluster):
    orca, _ = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    time.sleep(1)
    cluster.pause(*cluster.names("lynx"))
    assert point(orca).unheard == ["lynx"]
    cluster.resume(*cluster.names("lynx"))
    time.sleep(1)
    assert point(orca).unheard == []


@scene(0.06, 0.4)
def a_first_write_behind_a_cut_is_seen_or_its_site_is_named(cluster, how):
    """`how` is the link's round trip when it returns. Lynx is then late, if it is long."""
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    time.sleep(1)
    trouble(cluster, "lynx", "cut")
    lynx.ingest(RIVAL.steps(DAYS))
    assert point(orca).unheard == ["lynx"]
    cluster.links.set("orca", "lynx", delay=how, loss=0.0)
    cluster.links.heal("orca", "lynx")
    with pytest.raises(Conflict):
        while True:
            was_up = all(link["up"] for link in orca.status()["links"])
            assert point(orca).unheard == ["lynx"]
            assert not was_up
            time.sleep(0.02)


@scene()
def an_outsider_neither_waits_for_a_projects_run_nor_is_refused_for_it(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    lynx.ingest(OTHER.steps(DAYS), project="secret")
    outsider = orca.with_token(orca.issue_token("olga", "read")["token"])
    time.sleep(1)
    trouble(cluster, "lynx", "slow")
    assert point(outsider).unheard == ["lynx"]
    RUN.check(outsider.extract(NO_RUN_NAMED), DAYS)
    with pytest.raises(BadRequest, match="expver"):
        orca.extract(NO_RUN_NAMED)
    trouble(cluster, "lynx", "kill")
    RUN.check(point(outsider), DAYS)
    for lake, may_see in (outsider, False), (orca, True):
        missing = lake.extract(NO_RUN_NAMED, partial=True).missing
        assert any(entry.key.get("expver") == OTHER.expver for entry in missing) == may_see


@scene("running", "restarted", "wiped")
def only_a_partial_answer_fills_in_keys_while_a_site_is_dead(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"], gateways=2)
    orca.ingest(RUN.steps(range(40)))
    for day in range(10, 25):  # Its schedule is last told at the eighth step.
        kestrel.ingest(OTHER.steps([day]))
        time.sleep(3 * (day == 17))
    time.sleep(4)
    trouble(cluster, "kestrel", "kill")
    first, second = cluster.names("orca", "gateway")
    if how != "running":
        cluster.kill(*cluster.names("orca"))
        if how == "wiped":
            shutil.rmtree(cluster.data(first))
        cluster.start(*cluster.names("orca"))
        time.sleep(1)
        cluster.kill(second)
    orca = cluster.connect("orca")
    with pytest.raises(Incomplete) as refused:
        orca.extract(NO_RUN_NAMED)
    to_add = re.search(r"so add: (\S+)", str(refused.value))[1]
    in_full = NO_RUN_NAMED | dict(pair.split("=") for pair in to_add.split(","))
    RUN.check(orca.extract(in_full), DAYS)
    result = orca.extract(NO_RUN_NAMED, partial=True)
    assert (
        result.partial and orca.extract(NO_RUN_NAMED, as_of=result.snapshot, partial=True).partial
    )
    RUN.check(result, DAYS)
    assert result.unheard == ["kestrel"]
    assert {"expver", "model", "time"} < set(result.filled_in)
    for date, is_known in (19900125, True), (19900126, False):  # Kestrel's run ends between them.
        missing = orca.extract(NO_RUN_NAMED | {"date": date}, partial=True).missing
        assert any(entry.key.get("expver") == OTHER.expver for entry in missing) == is_known
    for asked in (
        {"date": "all"},
        {"model": "all"},
        {"time": "0/to/6"},
        {"expver": "0001/0003", "join": "expver"},
    ):
        assert unreachable_for(orca, in_full | asked) == {"kestrel"}, asked


@scene()
def a_time_is_not_filled_in_if_a_dead_site_has_another_of_the_same_series(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    orca.ingest(RUN.steps([0]) + OTHER.steps([0]))
    kestrel.ingest(RUN.steps([0.5]) + OTHER.steps([1]))
    time.sleep(2)
    trouble(cluster, "kestrel", "kill")
    with pytest.raises((BadRequest, Incomplete)):
        orca.extract(RUN.request([0], feature=POINT))
    with pytest.raises(Incomplete):
        orca.extract({"expver": OTHER.expver, "param": "2t", "feature": POINT})
    RUN.check(orca.extract(RUN.in_full([0], feature=POINT)), [0])


@scene("never heard", "announced")
def no_key_is_filled_in_while_a_dead_site_has_an_unknown_run(cluster, how):
    kestrel, orca, _ = start(cluster)
    orca.ingest(RUN.steps(DAYS))
    time.sleep(2)
    cluster.kill(gateway := "orca-gateway-1")
    if how == "announced":
        kestrel.ingest(OTHER.steps(DAYS))
    else:
        shutil.rmtree(cluster.data(gateway))
    trouble(cluster, "kestrel", "kill")
    cluster.start(gateway)
    time.sleep(3)  # Lynx passes the run's record on.
    with pytest.raises(Incomplete, match="kestrel"):
        orca.extract(NO_RUN_NAMED)
    if how == "announced":
        RUN.check(point(orca), DAYS)


@scene((30, 60), (60, 65))
def a_sound_site_is_read_again_if_a_step_moves_to_it_while_another_breaks_off(cluster, how):
    silence, patience = how
    kestrel, orca, lynx = start(cluster, settings={"silence": silence})
    lynx.ingest(RUN.steps(DAYS))
    # The pause outlasts `silence`, and the client must not turn to another site meanwhile.
    kestrel = cluster.connect("kestrel", timeouts=cubelake.Timeouts(connect=patience, retry=0))
    answers = []
    request = RUN.request(DAYS, feature=BOX, reduce="area-mean") | {"date": "all"}
    asking = threading.Thread(target=lambda: answers.append(kestrel.extract(request, partial=True)))
    asking.start()
    time.sleep(0.045)  # The sites have their results, and have yet to be asked for values.
    cluster.pause("kestrel-gateway-1")
    orca.copy(RUN.request([0], site="lynx"), "orca", "1y")
    lynx.release(RUN.request([0]), site="lynx")
    cluster.kill("lynx-gateway-1")
    cluster.start("lynx-gateway-1")
    cluster.resume("kestrel-gateway-1")
    asking.join()
    assert (answers[0].missing, len(answers[0])) == ([], 8), answers[0].missing


@scene("before", "behind")
def a_run_saved_around_a_cut_is_not_passed_over(cluster, how):
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    lynx.ingest(OTHER.steps([-2, -1]))
    time.sleep(4)
    if how == "behind":
        trouble(cluster, "lynx", "cut")
    lynx.ingest(OTHER.steps(DAYS))
    trouble(cluster, "lynx", "cut")
    assert unreachable_for(orca, NO_RUN_NAMED) == {"lynx"}


@scene("proleptic_gregorian", "noleap")
def a_silent_sites_other_grid_counts_on_the_dates_that_it_has(cluster, how):
    orca, lynx = start(cluster, ["orca", "lynx"])
    keys = {"calendar": how}
    orca.ingest(RUN.steps(range(20)), set=keys)
    for day in range(15):  # Its schedule is last told at the eighth step.
        lynx.ingest(Simulation(nside=4).steps([day]), set=keys)
        time.sleep(3 * (day == 7))
    time.sleep(4)
    trouble(cluster, "lynx", "kill")
    shared, later = (RUN.in_full([day], feature=POINT, **keys) for day in (14, 15))
    with pytest.raises(Incomplete, match="add: gridspec="):
        orca.extract(shared)
    grid = orca.extract(later).series()[0].key["gridspec"]
    RUN.check(orca.extract(shared | {"gridspec": grid}), [14])


@scene()
def valid_cells_and_masks_need_no_silent_site_if_they_give_every_key(cluster):
    orca, _ = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    trouble(cluster, "lynx", "kill")
    RUN.check(point(orca, feature=POINT | {"nearest": "valid"}), DAYS)
    for spell, silent in (RUN.in_full, set()), (RUN.request, {"lynx"}):
        mask = spell([0]) | {"param": "2t", "date": "19900101", "above": 0}
        asked = RUN.in_full(DAYS, feature=BOX, reduce={"area": "mean", "mask": mask})
        assert unreachable_for(orca, asked) == silent


@scene()
def a_restart_behind_a_cut_is_not_passed_over_by_filling_in(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS), attempt=1)
    time.sleep(4)
    trouble(cluster, "lynx", "cut")
    again = Simulation(RUN.expver, nside=RUN.nside, seed=1)
    again.restart(lynx, DAYS[-1], 2)
    lynx.ingest(again.steps(DAYS[-1:]), attempt=2)
    last = RUN.request(DAYS[-1:], feature=POINT)
    with pytest.raises(Incomplete):
        orca.extract(last)
    assert unreachable_for(orca, last) == {"lynx"}
    assert orca.extract(RUN.in_full(DAYS[-1:], feature=POINT)).unheard == ["lynx"]
    cluster.links.heal("orca", "lynx")
    time.sleep(12)
    again.check(orca.extract(last), DAYS[-1:])


@scene("alike", "type", "level")
def the_keys_that_a_refusal_names_make_its_request_whole(cluster, how):
    orca, _ = start(cluster, ["orca", "lynx"])
    keys = {"alike": {}, "type": {"type": "an"}, "level": {"levtype": "pl", "levelist": "500"}}
    orca.ingest(RUN.steps(DAYS, ["2t"]))
    orca.ingest(RUN.steps(DAYS, ["msl"]), set=keys[how])
    request = RUN.request(DAYS, feature=POINT)
    trouble(cluster, "lynx", "kill")
    with pytest.raises(Incomplete) as refused:
        orca.extract(request)
    advice = str(refused.value).splitlines()[0].rpartition(": ")[2].split(" and ")
    added = [dict(pair.split("=") for pair in one.split(",")) for one in advice]
    assert len(added) == 1 + (how != "alike")
    assert sum(len(orca.extract(request | one)) for one in added) == 2 * len(DAYS)


@scene()
def a_step_waits_for_another_sites_slow_catalog_only_as_long_as_that_takes(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    orca.ingest(RUN.steps([0]))
    kestrel.ingest(RUN.steps([1]))
    time.sleep(20)
    save = LogReplicas.save_entry

    async def save_late(log_replicas, *arguments):
        await asyncio.sleep(1.2 * (log_replicas._nodes.site == "orca"))
        await save(log_replicas, *arguments)

    LogReplicas.save_entry, began = save_late, time.monotonic()
    kestrel.ingest(RUN.steps([2]))
    assert time.monotonic() - began < 3


@scene("once", "twice")
def a_catalog_is_lost_again_before_the_nodes_have_its_rebuilt_one(cluster, how):
    (orca,) = start(cluster, ["orca"])
    orca.ingest(RUN.steps(DAYS))
    path, save = Path(cluster.config.sites["orca"].sqlite), LogReplicas.save_checkpoint
    losses = [1, 2] if how == "twice" else [1]

    def lose():
        for file in path.parent.glob(f"{path.name}*"):
            file.unlink()

    async def unless_lost(log_replicas, *arguments):
        if losses and losses.pop():
            lose()
            raise Unavailable("the nodes are slow")
        await save(log_replicas, *arguments)

    LogReplicas.save_checkpoint = unless_lost
    lose()
    time.sleep(30)
    assert not losses
    RUN.check(point(orca), DAYS)
    orca.ingest(RUN.steps([4]))


@scene()
def a_step_asks_its_sites_gateways_once_and_another_site_only_as_it_must(cluster):
    def calls_for(lake, day):
        calls.clear()
        lake.ingest(RUN.steps([day]))
        return [name for name, request in calls if request]

    def noted(plain, name_of):
        def call(self, *arguments):
            calls.append((name_of(*arguments), request_id.get()))
            return plain(self, *arguments)

        return call

    calls = []
    orca, lynx = start(cluster, ["orca", "lynx"], gateways=2)
    time.sleep(10)
    Asker.ask = noted(Asker.ask, lambda site, call, *_: (site, type(call).__name__))
    Replica.current = noted(Replica.current, lambda: "round")
    assert calls_for(orca, 0).count(("lynx", "TakeNews")) == 1
    assert calls_for(orca, 1) == ["round"]
    calls_for(lynx, 2)
    assert calls_for(lynx, 3) == ["round", ("orca", "Survey")]
