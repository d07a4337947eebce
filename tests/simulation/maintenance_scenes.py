"""The rules of docs/maintenance.md. See scenes.py."""

import asyncio
import contextlib
import functools
import shutil
import time
from collections import Counter

import pytest

from checks.simulation.machine.loop import Loop
from cubelake import Timeouts
from cubelake.config import load_config
from cubelake.errors import BadRequest, Conflict, Incomplete, Unavailable
from cubelake.gateway.maintenance import closing
from cubelake.gateway.operations import rescue
from tests.cluster.failures.test_recovery import forget_catalog
from tests.cluster.failures.test_rescue import forget_entries
from tests.lake import BOX, Simulation, when
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, POINT, RIVAL, RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
ALONE, SELECTOR = Simulation("0002", nside=2), {"expver": RUN.expver}


def everything(lake, run=RUN, **options):
    asked = {"expver": run.expver, "param": "all", "date": "all", "feature": POINT}
    return lake.extract(asked, **options)


def day(number, run=RUN):
    return {"expver": run.expver, "date": f"{when(number):%Y%m%d}"}


def listed(result):
    counts = Counter()
    for one in result.missing:
        counts[one.reason, one.site] += one.count or 0
    return [(*why, count or None) for why, count in counts.items()]


def heard(lake, selector=SELECTOR, **options):
    events = []
    for event in lake.subscribe(selector, timeout=0, **options):
        events.append((event.kind, int(event.key["date"][-2:]) - 1))
        if "cursor" in options:
            event.ack()
    return events


def with_a_copy(cluster, expires=None, **shape):
    """Kestrel has two runs, and Lynx has a copy of one."""
    kestrel, orca, lynx = start(cluster, **shape)
    kestrel.ingest(RUN.steps(DAYS) + ALONE.steps(DAYS), expires=expires)
    lynx.copy(SELECTOR, "lynx", "1y")
    return kestrel, orca, lynx


@contextlib.contextmanager
def switched_off(cluster, lake):
    assert lake.maintenance("kestrel")["told"] == ["orca", "lynx"]
    cluster.kill(*cluster.names("kestrel"))
    yield
    cluster.start(*cluster.names("kestrel"))
    lake.maintenance("kestrel", end=True)


@scene()
def commands_go_round_a_closed_site_and_name_it(cluster):
    kestrel, orca, _ = with_a_copy(cluster)
    mirror = orca.mirror(SELECTOR, "kestrel")
    kestrel.maintenance("kestrel")
    patient = cluster.connect("kestrel", timeouts=Timeouts())  # It has time to ask why.
    for number in 0, 1:  # while its gateways run, and then without them
        began = time.monotonic()
        assert kestrel.extend(day(number, ALONE), "2y").steps == 1
        assert kestrel.extend(day(number) | {"site": "kestrel"}, "2y").steps == 1
        assert kestrel.withdraw(day(number), "wrong").steps
        assert kestrel.reinstate(day(number)).shown
        assert kestrel.restart(day(number), 2).hidden
        for lake in kestrel, orca:
            assert [(one.id, one.site, one.trouble) for one in lake.mirrors()] == [
                (mirror.id, "kestrel", "kestrel is in maintenance")
            ]
        assert time.monotonic() - began < 10
        held = [one for run in kestrel.simulations().simulations for one in run.sites]
        for sites in held, kestrel.ls().sites:
            assert {one.site for one in sites if one.in_maintenance} == {"kestrel"}
        with pytest.raises(Unavailable, match="kestrel is in maintenance"):
            patient.ingest(RUN.steps([9]))
        with pytest.raises(Unavailable, match="kestrel is in maintenance"):
            patient.end_mirror(mirror)
        with pytest.raises(Unavailable, match="kestrel is in maintenance"), patient.step() as step:
            step.put(RUN.steps([9]))
        cluster.kill(*cluster.names("kestrel"))


@scene()
def a_site_that_is_cleared_before_it_closes_hands_over_its_mirrors_expiry(cluster):
    kestrel, orca, _ = start(cluster)
    kestrel.mirror(SELECTOR, "kestrel", "1y")
    for number in DAYS:
        kestrel.ingest(RUN.steps([number]), expires="1h")
        orca.copy(day(number), "orca", "1h")
        kestrel.release(day(number), "kestrel")
    with switched_off(cluster, kestrel):
        (held,) = orca.simulations().simulations[0].sites
        assert (held.site, held.steps) == ("orca", len(DAYS))
        assert held.first_expiry > time.time() + 300 * 86400


@scene()
def a_mirror_waits_for_a_closed_sites_rival_but_not_for_its_equal_bytes(cluster):
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps(DAYS) + ALONE.steps(DAYS))
    for other in "kestrel", "orca":
        cluster.links.cut("lynx", other)
    lynx.ingest(RIVAL.steps(DAYS) + ALONE.steps(DAYS))
    for other in "kestrel", "orca":
        cluster.links.heal("lynx", other)
    time.sleep(20)
    with switched_off(cluster, kestrel):
        for run in RUN, ALONE:
            orca.mirror({"expver": run.expver, "param": "2t"}, "orca")  # A part has no checksum.
        time.sleep(60)
        mirrors = {one.selector["expver"]: one for one in orca.mirrors("orca")}
        assert mirrors[ALONE.expver].lag < 10 and not mirrors[ALONE.expver].trouble
        assert mirrors[RUN.expver].trouble and not mirrors[RUN.expver].caught_up
        ALONE.check(everything(orca, ALONE), DAYS)


@scene()
def all_is_whole_wherever_others_have_the_fields(cluster):
    closing.PIECE_BYTES = 300
    kestrel, orca, lynx = with_a_copy(cluster)
    mean = orca.extract(SELECTOR | {"param": "2t", "date": "all"}, feature=BOX, reduce="area-mean")
    with switched_off(cluster, kestrel):
        cluster.kill(*cluster.names("orca"))
        cluster.start(*cluster.names("orca"))
        began = time.monotonic()
        for lake in orca, lynx:
            RUN.check(result := everything(lake), DAYS)
            assert not (result.unheard or result.filled_in)
            RUN.check(everything(lake, as_of=result.snapshot), DAYS)
            assert listed(everything(lake, ALONE, partial=True)) == [("maintenance", "kestrel", 8)]
            with pytest.raises(Incomplete, match="maintenance"):
                everything(lake, ALONE)
        again = orca.extract(
            SELECTOR | {"param": "2t", "date": "all"}, feature=BOX, reduce="area-mean"
        )
        assert again.series()[0].values.tobytes() == mean.series()[0].values.tobytes()
        assert not orca.keys(SELECTOR).missing
        assert listed(orca.keys({"expver": "0002"}, partial=True)) == [
            ("maintenance", "kestrel", 8)
        ]
        assert not orca.ingest(RUN.steps([4])).unasked
        assert time.monotonic() - began < 2
        RUN.check(everything(lynx), range(5))
    RUN.check(everything(kestrel, as_of=result.snapshot), DAYS)
    ALONE.check(everything(orca, ALONE), DAYS)


@scene()
def the_site_serves_and_saves_nothing(cluster):
    kestrel, orca, _ = with_a_copy(cluster, gateways=2)
    kestrel.maintenance("kestrel")
    cluster.kill(*cluster.names("kestrel"))
    cluster.start(*cluster.names("kestrel"))
    with pytest.raises(Unavailable, match="maintenance"):
        kestrel.ingest(RUN.steps([4]), "kestrel")
    assert listed(everything(kestrel, ALONE, partial=True)) == [("maintenance", "kestrel", 8)]
    with pytest.raises(Conflict):
        orca.release(SELECTOR, "lynx")
    with pytest.raises(Conflict, match="kestrel holds different bytes"):
        orca.ingest(Simulation("0002", nside=2, seed=1).steps([0]))
    assert kestrel.status("kestrel")["maintenance"]["stage"] == "closed"
    assert list(orca.status()["maintenance"]["accounts"]) == ["kestrel"]


@scene("copied", "alone")
def changes_count_at_once_and_are_applied_on_return(cluster, how):
    kestrel, orca, lynx = with_a_copy(cluster)
    run = RUN if how == "copied" else ALONE
    other = Simulation(run.expver, nside=2, seed=1)

    def check(lake, **where):
        other.check(lake.extract(other.request([1, 2], feature=POINT)), [1, 2])
        for number, reason in (0, "withdrawn"), (3, "superseded"):
            gone = lake.extract(run.request([number], feature=POINT) | where, partial=True)
            assert {one.reason for one in gone.missing} == {reason}

    with switched_off(cluster, kestrel):
        assert "kestrel" in orca.withdraw({"expver": run.expver}, "wrong").sites
        assert "kestrel" in lynx.reinstate({"expver": run.expver}).sites
        orca.withdraw(day(0, run), "wrong")
        lynx.ingest(other.steps([1]), replace=True)
        restarted = other.restart(orca, 2, attempt=2)
        assert "kestrel" in {one.site for one in restarted.hidden} and not restarted.unasked
        orca.ingest(other.steps([2]), attempt=2)
        check(orca)
        check(lynx)
    check(kestrel, site="kestrel")


@scene()
def nothing_expires_before_an_extension_is_applied(cluster):
    kestrel, orca, lynx = with_a_copy(cluster, expires="20s")
    kestrel.maintenance("kestrel")
    time.sleep(30)
    assert orca.extend(day(1, ALONE), "1y").steps == 1
    cluster.kill(*cluster.names("orca"))
    assert kestrel.maintenance("kestrel", end=True, stopped=["orca"])["untold"] == ["orca"]
    time.sleep(5)
    rest = lynx.extract(ALONE.request(DAYS, feature=POINT, site="kestrel"), partial=True)
    assert {one.reason for one in rest.missing} == {"expired"}
    ALONE.check(rest, [1])


@scene()
def it_takes_no_write_while_a_site_may_rely_on_its_account(cluster):
    kestrel, _, lynx = with_a_copy(cluster)
    kestrel.maintenance("kestrel")
    cluster.kill(*cluster.names("lynx"))
    with pytest.raises(Conflict, match="--stopped lynx"):
        kestrel.maintenance("kestrel", end=True)
    with pytest.raises(Unavailable, match="maintenance"):
        kestrel.ingest(RUN.steps([4]), "kestrel")
    kestrel.maintenance("kestrel", end=True, stopped=["lynx"])
    kestrel.ingest(RUN.steps([4]), "kestrel")
    cluster.kill(*cluster.names("kestrel"))
    cluster.start(*cluster.names("lynx"))
    assert ("unreachable", "kestrel", None) in listed(everything(lynx, partial=True))


@scene("one of two", "two of three")
def stopped_sites_that_start_behind_a_cut_do_not_use_the_account(cluster, how):
    others = ["orca"] if how == "one of two" else ["orca", "lynx"]
    kestrel, orca, *_ = start(cluster, ["kestrel", *others])
    orca.ingest(RUN.steps(DAYS))
    kestrel.maintenance("kestrel")
    cluster.kill(*(processes := [name for site in others for name in cluster.names(site)]))
    kestrel.maintenance("kestrel", end=True, stopped=others)
    kestrel.ingest(RUN.steps([4]), "kestrel")
    for site in others:
        cluster.links.cut("kestrel", site)
    cluster.start(*processes)
    time.sleep(10)
    with pytest.raises(Incomplete, match="maintenance LAKE orca --still-closed kestrel"):
        everything(orca)
    cluster.links.heal("kestrel", "orca")
    time.sleep(10)
    RUN.check(everything(orca), range(5))
    with pytest.raises(BadRequest, match="no account of kestrel"):
        orca.maintenance("orca", still_closed="kestrel")


@scene()
def a_gateway_that_starts_takes_the_word_of_a_sibling_or_an_operator(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"], gateways=2)
    orca.ingest(RUN.steps(DAYS))
    kestrel.maintenance("kestrel")
    cluster.kill(*cluster.names("kestrel"))
    time.sleep(3)
    for name in (gateways := cluster.names("orca", role="gateway")):
        cluster.kill(name)
        cluster.start(name)
        time.sleep(3)
    RUN.check(everything(orca), DAYS)
    cluster.kill(*gateways)
    cluster.start(*gateways)
    with pytest.raises(Incomplete, match="--still-closed"):
        everything(orca)
    assert orca.status()["maintenance"]["in_doubt"] == ["kestrel"]
    orca.maintenance("orca", still_closed="kestrel")
    time.sleep(3)
    for name in gateways:
        cluster.kill(name)
        RUN.check(everything(orca), DAYS)
        cluster.start(name)
        time.sleep(3)


def rescue_as_of(cluster, index):
    """Kestrel loses its store, the records of two nodes, and the third's later entries."""
    cluster.kill(*cluster.names("kestrel"))
    forget_catalog(cluster)
    *emptied, kept = nodes = cluster.names("kestrel", role="node")
    for node in emptied:
        shutil.rmtree(cluster.data(node))
    forget_entries(cluster, kept, index)
    cluster.start(*nodes)
    (gateway,) = cluster.names("kestrel", role="gateway")
    config = load_config(cluster.config_path)

    async def go_ahead():
        async with rescue.reach_site(config, gateway) as (catalog, links):
            findings = await rescue.survey(config, gateway, catalog, links)
            assert not findings.whole and findings.state.index <= index
            await rescue.install(catalog.store, findings, links.now(), links.now() + 60)

    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(go_ahead())
    cluster.start(gateway)


@scene("in service", "in an earlier period")
def a_rescued_site_takes_no_write_while_another_may_rely_on_its_account(cluster, how):
    cluster.configure(sites=["kestrel", "orca"], nodes=3, gateways=1)
    cluster.start(*cluster.names())
    kestrel, orca = (
        cluster.connect(one, timeouts=Timeouts(retry=0)) for one in cluster.config.sites
    )
    orca.ingest(RUN.steps(DAYS))
    kestrel.ingest(ALONE.steps(DAYS), expires="100s")
    if how == "in an earlier period":
        kestrel.maintenance("kestrel")
    time.sleep(5)
    index = kestrel.status("kestrel")["catalog"]["index"]
    kestrel.maintenance("kestrel", end=True)
    kestrel.maintenance("kestrel")
    orca.extend({"expver": ALONE.expver}, "1y")
    cluster.links.cut("kestrel", "orca")
    rescue_as_of(cluster, index)
    write = functools.partial(kestrel.ingest, RUN.steps([4]), "kestrel", stream="new", project="-")
    with pytest.raises(Unavailable, match="in maintenance"):
        write()
    with pytest.raises(Conflict, match="--stopped orca"):
        kestrel.maintenance("kestrel", end=True)
    RUN.check(everything(orca), DAYS)
    if how == "in service":
        ALONE.check(kestrel.extract(ALONE.request(DAYS, feature=POINT, site="kestrel")), DAYS)
    cluster.links.heal("kestrel", "orca")
    time.sleep(10)
    if how == "in an earlier period":
        kestrel.maintenance("kestrel", end=True)
    write()
    RUN.check(everything(orca), range(5))
    time.sleep(120)
    ALONE.check(everything(orca, ALONE), DAYS)


@scene()
def a_site_that_was_out_of_reach_gets_the_account_when_the_order_is_repeated(cluster):
    kestrel, orca, _ = with_a_copy(cluster)
    cluster.kill(*cluster.names("orca"))
    assert kestrel.maintenance("kestrel")["untold"] == ["orca"]
    cluster.start(*cluster.names("orca"))
    assert ("unreachable", "kestrel", None) in listed(everything(orca, partial=True))
    assert kestrel.maintenance("kestrel")["untold"] == []
    RUN.check(everything(orca), DAYS)


@scene("beginning", "ending")
def it_may_be_interrupted_after_any_call(cluster, how):
    kestrel, orca, lynx = with_a_copy(cluster)
    ask, calls_left, days = closing.Closer._ask, [-1], list(DAYS)

    async def failing(self, site, call):
        reply = await ask(self, site, call)
        calls_left[0] -= 1
        if calls_left[0] == 0:
            raise Conflict("interrupted")
        return reply

    closing.Closer._ask = failing
    for calls in range(1, 100):
        if how == "ending":
            kestrel.maintenance("kestrel")
            orca.withdraw(day(0, ALONE), "wrong")
        calls_left[0] = calls
        with contextlib.suppress(Conflict):
            kestrel.maintenance("kestrel", end=how == "ending")
        was_interrupted, calls_left[0] = calls_left[0] <= 0, -1
        if not was_interrupted:
            break
        with pytest.raises(Unavailable, match="maintenance"):
            kestrel.ingest(RUN.steps([len(days)]), "kestrel")
        for lake in (orca, lynx) if how == "ending" else ():
            assert not lake.extract(ALONE.request([0], feature=POINT), partial=True).series()
        kestrel.maintenance("kestrel", end=how == "ending")
        RUN.check(everything(orca), days)
        kestrel.maintenance("kestrel", end=True)
        if how == "ending":
            orca.reinstate(day(0, ALONE))
    assert calls > 8


@scene()
def subscribers_hear_each_change_of_a_copied_run_once(cluster):
    kestrel, orca, lynx = with_a_copy(cluster)
    with switched_off(cluster, kestrel):
        orca.ingest(RUN.steps([4]))
        assert heard(lynx, cursor="c") == [("step", number) for number in range(5)]
        orca.withdraw(day(0), "wrong")
        lynx.ingest(RIVAL.steps([1]), replace=True)
        assert heard(orca, cursor="c") == [("withdrawn", 0), ("withdrawn", 1), ("backfill", 1)]
        RIVAL.rerun(orca, [3], attempt=2)
        events = heard(lynx, cursor="c")
        assert sorted(events[:2]) + events[2:] == [("withdrawn", 3), ("withdrawn", 4), ("step", 3)]
    assert heard(kestrel, cursor="c") == []
    kestrel.ingest(RIVAL.steps([4]), "kestrel", attempt=2)
    assert heard(orca, cursor="c") == [("step", 4)]


@scene()
def a_withdrawal_that_only_the_site_can_tell_comes_before_the_correction(cluster):
    kestrel, orca, _ = with_a_copy(cluster)
    selector = {"expver": ALONE.expver}
    with switched_off(cluster, kestrel):
        assert len(heard(orca, selector, cursor="c")) == 4
        orca.ingest(Simulation("0002", nside=2, seed=1).steps([1]), replace=True)
        with pytest.raises(Unavailable, match="kestrel is in maintenance"):
            heard(orca, selector, cursor="c")
    assert heard(orca, selector, cursor="c") == [("withdrawn", 1), ("backfill", 1)]
