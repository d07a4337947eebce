"""The rules of docs/mirrors.md. See scenes.py."""

import asyncio
import functools
import math
import shutil
import statistics
import threading
import time
from collections import Counter, deque
from datetime import UTC, datetime

import pytest

import cubelake
from checks.simulation.machine.network import End
from checks.simulation.machine.scheduler import current, world
from cubelake.client.net.gateways import Endpoints
from cubelake.errors import BadRequest, Forbidden, Incomplete, NotFound, Unavailable
from cubelake.gateway.replication import link
from cubelake.gateway.replication.link import Link
from cubelake.gateway.runs import selecting
from tests.lake import PARAMS, Simulation, eventually
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RIVAL, RUN, start, trouble, waits_of

SCENES = {}
scene = functools.partial(scene_in, SCENES)
WHOLE, OTHER = {"expver": RUN.expver}, Simulation("0002", nside=2)
TWO = ["orca", "lynx"]


def fields(run, days, params=PARAMS):
    return {run.field(day, param) for day in days for param in params}


def held(lake, site="lynx", run=RUN):
    try:
        return set(lake.download(run.request(range(12), site=site), partial=True).messages())
    except (NotFound, Incomplete):
        return set()


def catch_up(lake, within=10):
    now = time.time()
    eventually(lambda: all((one.caught_up or 0) > now for one in lake.mirrors("lynx")), within)


def trouble_of(lake):
    return eventually(lambda: lake.mirrors("lynx")[0].trouble, 20)


def watch_reads(before=None):
    """Returns a list that gains each field which is drawn over a link."""
    drawn, real = [], Link.read

    async def read(self, places):
        messages = await real(self, places)
        drawn.extend(places)
        if before:
            await before()
        return messages

    Link.read = read
    return drawn


def user(cluster, admin, subject, role="write", site="lynx", projects=()):
    token = admin.issue_token(subject, role, None if role == "read" else site, projects=projects)
    return cubelake.connect(cluster.url(site), token=token["token"])


def wipe(cluster, site):
    cluster.kill(node := cluster.names(site, "node")[0])
    shutil.rmtree(cluster.data(node))
    cluster.start(node)


@scene("keys", "name")
def it_copies_what_exists_and_what_comes_at_any_site(cluster, how):
    drawn = watch_reads()
    kestrel, orca, lynx = start(cluster)
    stream = "chosen" if how == "name" else None
    orca.ingest(RUN.steps([1, 2]), stream=stream)
    mirror = kestrel.mirror(stream or WHOLE, "lynx", "1y")
    catch_up(lynx)
    assert held(lynx) == fields(RUN, [1, 2])
    orca.ingest(RUN.steps([0]), stream=stream)
    kestrel.ingest(RUN.steps([3]), stream=stream)
    catch_up(lynx)
    assert held(lynx) == fields(RUN, range(4)) and len(drawn) == 8
    events = lynx.subscribe(WHOLE, timeout=3)
    assert sorted(event.key["date"][-1] for event in events) == list("1234")
    (listed,) = orca.mirrors()
    assert (listed.id, listed.trouble, len(listed.simulations)) == (mirror.id, None, 1)
    assert [one["id"] for one in lynx.status()["mirrors"]] == [mirror.id] and listed.lag < 6
    assert lynx.mirror(stream or WHOLE, "lynx", "2y").id == mirror.id
    assert orca.end_mirror(mirror.id).expires == "2y" and not lynx.mirrors()
    orca.ingest(RUN.steps([4]), stream=stream)
    time.sleep(3)
    assert held(lynx) == fields(RUN, range(4))


@scene("keys", "name", "keys and a cut", "name and a cut")
def caught_up_never_passes_the_first_step_of_a_new_run(cluster, how):
    """Any gateway of the target may be the one that is told of the run."""
    orca, lynx = start(cluster, TWO, gateways=3)
    for number in range(8):
        run = Simulation(f"r{number:03}", nside=2)
        stream = f"chosen{number}" if how.startswith("name") else None
        mirror = lynx.mirror(stream or {"expver": run.expver}, "lynx")
        catch_up(lynx, 30)
        time.sleep(0.13 * number)
        orca.ingest(run.steps([0]), stream=stream)
        saved = time.time()
        if how.endswith("cut"):
            trouble(cluster, "lynx", "cut")
        while time.time() < saved + 8 and lynx.mirrors("lynx")[0].caught_up <= saved:
            time.sleep(0.02 if time.time() < saved + 1 else 0.5)
        if lynx.mirrors("lynx")[0].caught_up > saved:
            assert held(lynx, run=run) == fields(run, [0])
        cluster.links.heal(*TWO)
        catch_up(lynx, 30)
        assert held(lynx, run=run) == fields(run, [0])
        lynx.end_mirror(mirror)


@scene()
def a_pass_over_many_runs_looks_at_each_ones_steps_a_few_times(cluster):
    def held_in(stream, *arguments):
        looks[stream.name] += current().process.site == "orca"
        return real(stream, *arguments)

    looks, real, selecting.held_in = Counter(), selecting.held_in, held_in
    orca, lynx = start(cluster, TWO)
    runs = [Simulation(f"r{number:03}", nside=2) for number in range(20)]
    for run in reversed(runs):
        orca.ingest(run.steps([0]))
    lynx.mirror({"expver": "all"}, "lynx")
    catch_up(lynx, 60)
    assert 0 < max(looks.values()) <= 4
    looks.clear()
    orca.ingest(runs[7].steps([1]) + runs[13].steps([1]))
    catch_up(lynx)
    assert len(+looks) == 2
    for number, run in enumerate(runs):
        assert held(lynx, run=run) == fields(run, range(1 + (number in (7, 13))))


@scene("linked", "cut")
def it_follows_corrections_withdrawals_and_restarts(cluster, how):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps(range(6)))
    orca.withdraw(RUN.request([2]), "a slip")
    lynx.mirror(WHOLE, "lynx")
    catch_up(lynx)
    assert held(lynx) == fields(RUN, [0, 1, 3, 4, 5])
    orca.ingest(RIVAL.field(0), replace=True)
    orca.withdraw(RUN.request([1]), "a slip")
    orca.reinstate(RUN.request([2]))
    if how == "cut":
        trouble(cluster, "lynx", "cut")
    RIVAL.rerun(orca, [4], attempt=2)
    if how == "cut":
        time.sleep(10)
        assert "orca" in trouble_of(lynx) and lynx.mirrors("lynx")[0].lag > 10
        cluster.links.heal(*TWO)
    catch_up(lynx)
    corrected = {RIVAL.field(0), RUN.field(0, "msl")}
    assert held(lynx) == corrected | fields(RUN, [2, 3]) | fields(RIVAL, [4])


@scene()
def it_copies_again_what_a_restart_hid_only_at_the_target(cluster):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0, 3]))
    lynx.mirror(WHOLE, "lynx")
    catch_up(lynx)
    trouble(cluster, "orca", "cut")
    RUN.rerun(kestrel, [1], attempt=3)
    orca.ingest(RUN.steps([2, 3]), attempt=4)
    assert held(lynx).isdisjoint(fields(RUN, [3]))
    for site in "kestrel", "lynx":
        cluster.links.heal(site, "orca")
    catch_up(lynx, 30)
    assert held(lynx) == fields(RUN, range(4))


@scene("expiry", "release", "loss")
def it_keeps_what_leaves_the_source(cluster, how):
    orca, lynx = start(cluster, TWO)
    lynx.mirror(WHOLE, "lynx", "1y")
    orca.ingest(RUN.steps([0, 1]), expires="8s" if how == "expiry" else "1d")
    catch_up(lynx)
    if how == "release":
        orca.release(WHOLE, "orca")
    if how == "loss":
        wipe(cluster, "orca")
    eventually(lambda: not held(orca, "orca"))
    catch_up(lynx, 30)
    assert held(lynx) == fields(RUN, [0, 1])


@scene("expiry", "release")
def it_does_not_bring_back_what_has_left_the_target(cluster, how):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0, 1]))
    lynx.mirror(WHOLE, "lynx", "8s" if how == "expiry" else "1y")
    catch_up(lynx)
    if how == "release":
        lynx.release(WHOLE, "lynx")
    eventually(lambda: not held(lynx))
    cluster.kill(*cluster.names("lynx"))
    cluster.start(*cluster.names("lynx"))
    mirror = lynx.mirror(WHOLE, "lynx", "1y")
    catch_up(lynx)
    orca.ingest(RUN.steps([2]) + RIVAL.steps([1]), replace=True)
    catch_up(lynx)
    assert held(lynx) == fields(RUN, [2]) | fields(RIVAL, [1] * (how == "expiry"))
    lynx.copy(RUN.request([1]), "lynx")
    orca.ingest(RUN.steps([1]), replace=True)
    catch_up(lynx)
    assert held(lynx) == fields(RUN, [1, 2])
    lynx.end_mirror(mirror)
    lynx.mirror(WHOLE, "lynx")
    catch_up(lynx)
    assert held(lynx) == fields(RUN, [0, 1, 2])


@scene("mirror", "copy", "upload", "upload and an outage", "upload and its end")
def it_keeps_a_step_that_was_first_saved_for_less_by_a(cluster, how):
    orca, lynx = start(cluster, TWO)
    if how == "mirror":
        user(cluster, lynx, "ana").mirror(WHOLE, "lynx", "2s")
    mirror = lynx.mirror(WHOLE, "lynx", "1y")
    for day in range(8):
        if how.startswith("upload"):
            lynx.ingest(RUN.steps([day]), expires="2s")
        orca.ingest(RUN.steps([day]))
        if how == "copy":
            lynx.copy(RUN.request([day]), "lynx", expires="2s")
        time.sleep(0.7 * (day < 7))
    if how.endswith("outage"):
        cluster.kill(*cluster.names("lynx"))
        time.sleep(5)
        cluster.start(*cluster.names("lynx"))
    if how.endswith("end"):
        lynx.end_mirror(mirror)
    time.sleep(10)
    assert held(lynx) == fields(RUN, range(8))


@scene()
def it_extends_only_what_it_fits_and_only_once(cluster):
    orca, lynx = start(cluster, TWO)
    lynx.ingest(RUN.steps([0]), expires="5s")
    lynx.mirror(WHOLE, "lynx", "40s")
    began = time.monotonic()
    lynx.ingest(RUN.steps([1]) + OTHER.steps([1]), expires="5s")
    orca.ingest(RUN.steps([2]))
    time.sleep(20)
    cluster.kill(*cluster.names("lynx"))
    cluster.start(*cluster.names("lynx"))
    assert held(lynx) == fields(RUN, range(3)) and not held(lynx, run=OTHER)
    time.sleep(began + 52 - time.monotonic())
    assert not held(lynx)


@scene("keys", "name")
def it_names_a_published_run_that_it_may_not_copy(cluster, how):
    orca, lynx = start(cluster, TWO)
    bob = user(cluster, lynx, "bob")
    orca.ingest(RUN.steps([0]), project="p1", stream="theirs")
    lynx.ingest(RUN.steps([1]), project="p1", stream="theirs", expires="25s")
    orca.ingest(OTHER.steps([0]), project="-")
    bob.mirror({"expver": "all"} if how == "keys" else "theirs", "lynx")
    catch_up(lynx)
    assert not bob.mirrors()[0].trouble
    orca.publish(WHOLE)
    assert "'theirs'" in trouble_of(bob)
    orca.ingest(OTHER.steps([1]))
    time.sleep(30)
    assert bob.mirrors()[0].lag > 25 and not held(lynx)
    assert held(lynx, run=OTHER) == fields(OTHER, [0, 1] * (how == "keys"))


@scene()
def it_says_that_a_source_is_in_maintenance(cluster):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0]))
    orca.maintenance("orca")
    cluster.kill(*cluster.names("orca"))
    time.sleep(5)
    with pytest.raises(Unavailable, match="orca is in maintenance"):
        lynx.copy(WHOLE, "lynx")
    lynx.mirror(WHOLE, "lynx")
    assert trouble_of(lynx) == "orca is in maintenance"
    cluster.start(*cluster.names("orca"))
    orca.maintenance("orca", end=True)
    catch_up(lynx)
    assert held(lynx) == fields(RUN, [0])


@scene()
def a_listing_goes_back_to_its_site_if_the_maintenance_ends_on_its_way(cluster):
    def relearn(self, suspects):
        told, Endpoints._relearn = real(self, suspects), real
        assert told.in_maintenance
        cluster.start(*cluster.names("lynx"))
        lynx.maintenance("lynx", end=True)
        return told

    _, lynx = start(cluster, TWO)
    mirror, patient = lynx.mirror(WHOLE, "lynx"), cluster.connect("orca")
    lynx.maintenance("lynx")
    cluster.kill(*cluster.names("lynx"))
    real, Endpoints._relearn = Endpoints._relearn, relearn
    assert [one.id for one in patient.mirrors("lynx")] == [mirror.id]


@scene("on", "off")
def a_source_in_maintenance_holds_up_only_what_it_alone_has(cluster, how):
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps(range(3)), expires="1y")
    orca.copy(RUN.request([0, 1]), "orca", expires="1d")
    orca.ingest(OTHER.steps([0]))
    kestrel.maintenance("kestrel")
    if how == "off":
        cluster.kill(*cluster.names("kestrel"))
    assert lynx.copy({"expver": OTHER.expver}, "lynx").fields == 2
    assert lynx.copy(RUN.request([0]), "lynx").fields == 2
    with pytest.raises(Unavailable, match="kestrel is in maintenance"):
        lynx.copy(WHOLE, "lynx")
    lynx.mirror(WHOLE, "lynx")
    time.sleep(10)
    assert trouble_of(lynx) == "kestrel is in maintenance" and held(lynx) == fields(RUN, [0, 1])
    for _ in range(5):  # The account's entries run ahead of the site's own.
        orca.withdraw(RUN.request([2]), "a slip")
        catch_up(lynx)
        assert not lynx.mirrors("lynx")[0].trouble
        orca.reinstate(RUN.request([2]))
        assert trouble_of(lynx) == "kestrel is in maintenance"
    if how == "off":
        cluster.start(*cluster.names("kestrel"))
    kestrel.maintenance("kestrel", end=True)
    kestrel.ingest(RUN.steps([3]), "kestrel")
    catch_up(lynx)
    assert held(lynx) == fields(RUN, range(4))


@scene("all", "but a released field")
def it_refills_what_the_target_loses(cluster, how):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps(range(3)))
    lynx.mirror(WHOLE, "lynx", "1d")
    catch_up(lynx)
    if released := set() if how == "all" else {RUN.field(1)}:
        lynx.release(RUN.request([1], ["2t"]), "lynx")
    before = lynx.ls().sites[1].streams
    wipe(cluster, "lynx")
    eventually(lambda: held(lynx) == fields(RUN, range(3)) - released)
    assert lynx.ls().sites[1].streams == before
    eventually(lambda: lynx.status()["lost_fields"] == 0)


@scene("rival", "loss")
def a_step_that_cannot_be_copied_holds_up_no_other(cluster, how):
    orca, lynx = start(cluster, TWO)
    if how == "rival":
        trouble(cluster, "lynx", "cut")
        lynx.ingest(RIVAL.steps([1]))
    orca.ingest(RUN.steps([1]))
    cluster.links.heal(*TWO)
    if how == "loss":
        wipe(cluster, "orca")
    time.sleep(8)
    orca.ingest(RUN.steps([0, 2, 3]))
    lynx.mirror(WHOLE, "lynx")
    assert "date=19900102" in trouble_of(lynx)
    orca.ingest(RUN.steps([4]))
    eventually(lambda: held(lynx) >= fields(RUN, [0, 2, 3, 4]), 3)
    assert lynx.mirrors()[0].caught_up is None
    if how == "rival":
        lynx.withdraw(RUN.request([1]), "a stray job", site="lynx")
    else:
        orca.ingest(RUN.steps([1]))
    catch_up(lynx, 30)
    assert held(lynx) == fields(RUN, range(5)) and not lynx.mirrors()[0].trouble


@scene()
def another_gateway_goes_on_and_the_lag_outlasts_a_restart(cluster):
    drawn = watch_reads()
    orca, _ = start(cluster, TWO, gateways=2)
    lynx = cluster.connect("lynx")
    orca.ingest(RUN.steps([0]))
    lynx.mirror(WHOLE, "lynx")
    catch_up(lynx)
    cluster.kill(cluster.names("lynx", "gateway")[0])
    orca.ingest(RUN.steps([1]))
    time.sleep(65)
    cluster.kill(*cluster.names())
    cluster.start(*cluster.names("lynx"))
    assert held(lynx) == fields(RUN, [0, 1]) and len(drawn) == 4
    time.sleep(10)
    (mirror,) = lynx.mirrors("lynx")
    assert mirror.caught_up and mirror.lag > 10


@scene("holder", "stranger", "holder of a name", "stranger to a name")
def a_silent_site_holds_up_only_its_own_fields(cluster, how):
    kestrel, orca, lynx = start(cluster)
    stream, holds = "chosen" if how.endswith("name") else None, how.startswith("holder")
    kestrel.ingest((RUN if holds else OTHER).steps([0]), stream=stream if holds else None)
    time.sleep(3 * bool(stream))
    trouble(cluster, "kestrel", "pause")
    lynx.mirror(stream or WHOLE, "lynx")
    orca.ingest(RUN.steps([1]), stream=stream)
    time.sleep(10)
    (mirror,) = lynx.mirrors("lynx")
    assert held(lynx) == fields(RUN, [1])
    assert mirror.lag > 10 and "kestrel" in mirror.trouble  # A stranger may have begun the run.


@scene("cut", "pause")
def a_source_that_falls_silent_midway_gives_up_its_turn(cluster, how):
    async def late(self, route, places):
        begun.set()
        await asyncio.sleep(0.5)
        return await real(self, route, places)

    begun, real, Link._read = threading.Event(), Link._read, late
    kestrel, orca, lynx = start(cluster)
    lynx.mirror(WHOLE, "lynx")
    kestrel.ingest(RUN.steps([0]))
    eventually(begun.is_set)
    trouble(cluster, "kestrel", how)
    orca.ingest(RUN.steps([1]))
    eventually(lambda: held(lynx) == fields(RUN, [1]), 10)


def narrow_the_link(sites, bytes_a_second):
    """All connections from the one site to the other then share one queue."""

    def send(end, packet):
        nonlocal free_at
        if not end.peer or [end.process.site, end.peer.process.site] != sites:
            return real(end, packet)
        size = len(packet) if isinstance(packet, bytes) else 0
        free_at = max(free_at, world.now) + size / bytes_a_second
        world.after(free_at - world.now, lambda: real(*waiting.popleft()))
        waiting.append((end, packet))

    free_at, waiting, real, End._send = 0.0, deque(), End._send, send


@scene("as built", "unless it ignores queues")
def it_gives_way_to_analysts_on_a_narrow_link(cluster, how):
    """The second variant is the control. A point takes 0.06 s on the idle link."""
    if how != "as built":
        link.BEARABLE_QUEUE = math.inf
    orca, lynx = start(cluster, TWO)
    large, rate = Simulation("0003", nside=512), 10e6
    orca.ingest(RUN.steps(range(4)))
    orca.ingest(backlog := large.steps(range(8)))
    narrow_the_link(TWO, rate)
    began, least = time.monotonic(), len(backlog) / rate
    lynx.mirror({"expver": large.expver}, "lynx")
    wait = statistics.median(waits_of(lynx, least))
    catch_up(lynx, 60)
    assert wait < 0.15 if how == "as built" else wait > 0.25
    assert time.monotonic() - began < 2 * least
    assert held(lynx, run=large) == fields(large, range(8))


@scene("end", "release")
def fields_on_their_way_are_dropped_after(cluster, how):

    async def hold():
        while len(drawn) == 2 and not may_go.is_set():
            await asyncio.sleep(3)

    may_go, drawn = threading.Event(), watch_reads(hold)
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0]))
    mirror = lynx.mirror(WHOLE, "lynx")
    eventually(lambda: drawn)
    if how == "end":
        lynx.end_mirror(mirror)
    else:
        lynx.copy(WHOLE, "lynx")
        lynx.release(WHOLE, "lynx")
    may_go.set()
    time.sleep(8)
    assert not held(lynx)


@scene()
def it_keeps_to_projects_and_quotas(cluster):
    orca, lynx = start(cluster, TWO)
    ana, bob = user(cluster, lynx, "ana", projects=["p1"]), user(cluster, lynx, "bob")
    operator = user(cluster, lynx, "olga", "admin")
    orca.ingest(RUN.steps(range(4)), project="p1")
    orca.ingest(OTHER.steps([0]), project="-")
    everything = bob.mirror({"expver": "all"}, "lynx")
    catch_up(lynx)
    assert not held(lynx) and held(lynx, run=OTHER) == fields(OTHER, [0])
    with pytest.raises(Forbidden):
        ana.end_mirror(everything)
    bob.end_mirror(everything)
    lynx.set_quota("p1", len(RUN.steps(range(2))) + 10)
    mirror = ana.mirror(WHOLE, "lynx")
    assert "quota" in trouble_of(ana) and held(lynx) == fields(RUN, [0, 1])
    assert not bob.mirrors() and not bob.status()["mirrors"]
    assert RUN.expver not in repr([(one.selector, one.simulations) for one in operator.mirrors()])
    with pytest.raises(NotFound):
        bob.end_mirror(mirror)
    namesake = user(cluster, lynx, "ana")
    assert not namesake.mirrors()
    assert namesake.end_mirror(namesake.mirror(WHOLE, "lynx")).id != mirror.id
    lynx.set_quota("p1", None)
    catch_up(lynx, 30)
    assert held(ana) == fields(RUN, range(4)) and not held(bob)
    orca.publish(WHOLE)
    assert [one.id for one in bob.mirrors()] == [mirror.id]
    with pytest.raises(Forbidden):
        bob.mirror(WHOLE, "lynx")
    lynx.revoke(subject="ana")
    time.sleep(2)
    orca.ingest(RUN.steps([4]))
    time.sleep(3)
    assert "revoked" in trouble_of(lynx) and held(lynx) == fields(RUN, range(4))
    operator.end_mirror(mirror)


@scene()
def bad_orders_are_refused_and_a_dated_one_ends(cluster):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0]) + OTHER.steps([0]))
    for selector, expires, why in [
        ({"param": "2t"}, None, "fits 2 simulations"),
        (WHOLE, "soon", "expires"),
        (WHOLE | {"date": -1}, None, "relative date"),
        (WHOLE | {"date": "20200101/to/0"}, None, "relative date"),
        (WHOLE | {"valid": "-3/to/0"}, None, "relative date"),
        (WHOLE | {"site": "lynx"}, None, "another site"),
        (WHOLE | {"site": "mars"}, None, "unknown site"),
    ]:
        with pytest.raises(BadRequest, match=why):
            lynx.mirror(selector, "lynx", expires)
    for stranger in user(cluster, lynx, "ana", "read"), user(cluster, lynx, "bob", site="orca"):
        with pytest.raises(Forbidden):
            stranger.mirror(WHOLE, "lynx")
    assert not lynx.mirrors()
    lynx.mirror(WHOLE | {"param": "2t"}, "lynx", datetime.fromtimestamp(time.time() + 8, UTC))
    catch_up(lynx)
    assert held(lynx) == {RUN.field(0)}
    eventually(lambda: not lynx.mirrors(), 20)


@scene("released", "expired")
def a_step_that_moves_between_sources_is_copied_before_the_mirror_has_caught_up(cluster, how):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0]))
    lynx.mirror(WHOLE, "lynx")
    catch_up(lynx)
    cluster.links.cut("lynx", "orca")
    orca.ingest(RUN.steps([1]), expires="30s" if how == "expired" else "1y")
    acknowledged = time.time()
    time.sleep(8)
    cluster.links.cut("lynx", "kestrel")
    kestrel.copy(RUN.request([1], site="orca"), "kestrel")
    if how == "released":
        orca.release(RUN.request([1]), "orca")
    else:
        eventually(lambda: held(orca, "orca") == fields(RUN, [0]), 60)
    cluster.links.heal("lynx", "orca")
    time.sleep(30)
    assert lynx.mirrors("lynx")[0].caught_up < acknowledged
    cluster.links.heal("lynx", "kestrel")
    catch_up(lynx, 30)
    assert held(lynx) == fields(RUN, range(2))


@scene()
def caught_up_goes_back_with_clocks_that_are_put_right(cluster):
    def set_clocks(shift):
        for name in cluster.names("lynx"):
            cluster.processes.set_clock(name, shift)

    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0]))
    lynx.mirror(WHOLE, "lynx")
    set_clocks(3600)
    time.sleep(70)
    trouble(cluster, "lynx", "cut")
    set_clocks(0)
    orca.ingest(RUN.steps([1]))
    acknowledged = time.time()
    time.sleep(10)
    [mirror] = lynx.mirrors("lynx")
    assert mirror.caught_up < acknowledged and mirror.lag > 10
