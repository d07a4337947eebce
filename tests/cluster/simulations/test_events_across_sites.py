"""Events across sites, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.
# ruff: noqa: B023

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest

import cubelake
from tests.as_a_user import CELL, POINT, attempt, day, decode, grib, lake, show


def test_equal_bytes_are_told_once_though_a_copy_has_expired():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as c:
        orca, lynx = (c.connect("orca"), c.connect("lynx"))
        orca.ingest(grib(day(0)))
        (first,) = orca.subscribe({"expver": "0001"}, timeout=1)
        c.links.cut("orca", "lynx")
        orca.ingest(grib(day(1)), expires="6s")
        lynx.ingest(grib(day(1)))
        time.sleep(11)
        c.links.heal("orca", "lynx")
        time.sleep(4)
        heard = [
            (e.kind, e.key["date"], e.site, e.expired)
            for e in orca.subscribe({"expver": "0001"}, after=first.position, timeout=2)
        ]
    assert len(heard) == 1, f"the one new step is told as {heard}"


def test_the_withdrawal_of_a_resent_step_is_told():
    with lake(nodes=1, copies=1, gateways=1) as cluster:
        orca, lynx, kestrel = map(cluster.connect, ["orca", "lynx", "kestrel"])
        orca.ingest([grib(day(0))])
        cluster.kill(*cluster.names("orca"))
        lynx.ingest([grib(day(0)), grib(day(1))])
        cluster.start(*cluster.names("orca"))
        cluster.links.set("orca", "lynx", delay=0.3)
        events = []

        def listen():
            for event in kestrel.subscribe({"expver": "0001"}, timeout=20):
                events.append((event.kind, int(event.key["date"])))
                if events[-1][1] == day(2):
                    return

        listener = threading.Thread(target=listen)
        listener.start()
        time.sleep(6)
        hidden = orca.withdraw({"expver": "0001", "date": day(0)}, reason="wrong forcing").hidden
        assert {one.site for one in hidden} == {"orca", "lynx"}, hidden
        (time.sleep(2), lynx.ingest([grib(day(2))]), listener.join())
        assert events[-1][1] == day(2), events
    assert events.count(("withdrawn", day(0))) == 1, (
        f"{day(0)} is withdrawn at both sites, and the subscriber heard {events}"
    )


def test_a_resent_step_leaves_later_steps_in_order():
    with (
        lake(nodes=1, copies=1, gateways=1, links={"delay": 0.02}) as cluster,
        ThreadPoolExecutor(3) as pool,
    ):
        orca, lynx, kestrel = sites = [
            cluster.connect(name) for name in ("orca", "lynx", "kestrel")
        ]
        for run in [f"000{n}" for n in range(1, 7)]:
            orca.ingest([grib(day(0), expver=run)])
            for other in ("orca", "lynx"):
                cluster.links.cut("kestrel", other)
            for i, site in enumerate([orca, orca, lynx, lynx], 1):
                site.ingest([grib(day(i), expver=run)])
            lynx.copy({"expver": run, "date": day(1), "site": "orca"}, to="lynx")
            kestrel.ingest([grib(day(1), expver=run)])

            def listen(site):
                return [
                    (e.kind, int(e.key["date"]) % 100)
                    for e in islice(site.subscribe({"expver": run}, timeout=60), 5)
                ]

            heard = pool.map(listen, sites)
            for other in ("orca", "lynx"):
                cluster.links.heal("kestrel", other)
            if wrong := [
                events for events in heard if events != [("step", i) for i in range(1, 6)]
            ]:
                break
    assert not wrong, f"days 1 to 5 were saved in order, and subscribers heard {wrong or 'them so'}"


def test_equal_bytes_of_a_higher_attempt_are_no_news():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        orca, lynx = map(cluster.connect, ["orca", "lynx"])
        orca.ingest([grib(day(0)), grib(day(0), param=151)], attempt=1)
        (first,) = orca.subscribe({"expver": "0001", "param": 167}, timeout=0)
        cluster.kill(*cluster.names("orca"))
        lynx.ingest([grib(day(0)), grib(day(0), param=151)], attempt=2)
        corrected = [grib(day(0), seed=1), grib(day(0), param=151)]
        impatient = cluster.connect("lynx", timeouts=cubelake.Timeouts(retry=0))
        with pytest.raises(cubelake.Unavailable, match="Try again later"):
            impatient.ingest(corrected, attempt=3)
        request = {"param": 167, "date": day(0), "site": "lynx"}
        assert lynx.download(request) == grib(day(0))
        cluster.start(*cluster.names("orca"))
        lynx.ingest(corrected, attempt=3)
        events = [
            (e.kind, e.reason)
            for e in [
                first,
                *orca.subscribe({"expver": "0001", "param": 167}, after=first.position, timeout=3),
            ]
        ]
    assert len(events) == 3, f"the field had two versions, and the subscriber heard {events}"


def test_an_unnumbered_step_follows_an_attempt_s_earlier_ones():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        orca, lynx = map(cluster.connect, ["orca", "lynx"])
        orca.ingest([grib(day(0))], attempt=1)
        cluster.links.cut("orca", "lynx")
        orca.ingest([grib(day(1)), grib(day(2))], attempt=2)
        time.sleep(6)
        lynx.ingest([grib(day(3))])
        cluster.links.heal("orca", "lynx")
        time.sleep(8)
        events = [
            (event.kind, int(event.key["date"]) % 100)
            for event in lynx.subscribe({"expver": "0001"}, timeout=3)
        ]
    assert events == [("step", i) for i in range(1, 5)], (
        f"days 1 to 4 were saved in order, and the subscriber heard {events}"
    )


def test_an_event_s_result_comes_from_a_sound_copy():
    with lake(
        sites=["kestrel", "lynx"], nodes=1, copies=1, gateways=1, settings={"sealing": False}
    ) as cluster:
        lynx, run = (cluster.connect("lynx"), {"expver": "0001"})
        lynx.ingest([grib(day(i)) for i in range(4)], site="kestrel")
        lynx.copy(run, to="lynx")
        (node,) = cluster.names("kestrel", "node")
        cluster.stop(node)
        for file in list(cluster.data(node).rglob("volumes/*")):
            file.unlink()
        cluster.start(node)
        assert not lynx.extract(run | {"date": "all"}, feature=POINT).partial
        got = [
            (event.expired, event.result and event.result.series()[0].values.item())
            for event in lynx.subscribe(run, feature=POINT, timeout=5)
        ]
    assert got == [(False, decode(grib(day(i)))[CELL]) for i in range(4)], (
        f"each event's `expired` and value: {got}"
    )


def test_an_event_s_result_comes_from_a_copy_in_maintenance():
    with lake(sites=["kestrel", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        lynx, run = (cluster.connect("lynx"), {"expver": "0001"})
        lynx.ingest([grib(day(i)) for i in range(4)], site="kestrel")
        lynx.copy(run, to="lynx")
        lynx.maintenance("kestrel")
        assert not lynx.extract(run | {"date": "all"}, feature=POINT).partial
        got = attempt(
            lambda: [
                event.result.series()[0].values.item()
                for event in lynx.subscribe(run, feature=POINT, timeout=5)
            ]
        )
    assert got == [decode(grib(day(i)))[CELL] for i in range(4)], f"the subscriber got {show(got)}"


def test_a_sequence_keeps_its_meaning_after_a_copy():
    with lake(sites=["kestrel", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        entry, run = (cluster.connect("kestrel"), {"expver": "0001"})
        entry.ingest(
            [grib(day(i), param=param) for i in range(3) for param in (167, 151)], site="kestrel"
        )
        entry.copy(run | {"param": 151}, to="lynx")
        time.sleep(2)
        entry.ingest(
            [grib(day(i), param=param) for i in range(3, 6) for param in (167, 151)], site="kestrel"
        )
        sequences = [event.sequence for event in entry.subscribe(run | {"param": 167}, timeout=0)]
        assert len(sequences) == 6
        entry.copy(run, to="lynx")
        resumed = entry.subscribe(run | {"param": 167}, after=sequences[-2], timeout=1)
        assert [int(event.key["date"]) for event in resumed] == [day(5)]


def test_one_variable_of_a_copied_run_is_resumed_from_each_sequence():
    with lake(sites=["kestrel", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        entry, run = cluster.connect("kestrel"), {"expver": "0001"}
        for i in range(6):
            for param in 167, 151:
                entry.ingest(grib(day(i), param=param), site="kestrel")
            if i == 3:
                entry.copy(run, to="lynx")

        def heard(after):
            events = entry.subscribe(run | {"param": 167}, after=after, timeout=0)
            return [(event.sequence, int(event.key["date"])) for event in events]

        every = heard(0)
        assert every == [(2 * i + 1, day(i)) for i in range(6)]
        for count, (sequence, _) in enumerate(every, 1):
            assert heard(sequence) == every[count:]
