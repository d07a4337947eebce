"""One snapshot a call, as a user meets it on real processes."""

import datetime as dt
import json
import threading
import time
import urllib.error
import urllib.request

import psutil

import cubelake
from tests.as_a_user import POINT, attempt, day, grib, lake, open_bug, show


@open_bug(2034, is_race=True)
def test_a_mask_is_of_the_answer_s_snapshot():
    def mask(version):
        return grib(day(0), param=151, expver="0002", seed=version)

    how = {"area": "mean", "mask": {"expver": "0002", "param": 151, "above": 250}}
    request = {"expver": "0001", "param": 167, "date": day(0), "area": "global"}
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        client, answers = (cluster.connect("orca"), [])
        client.ingest([grib(day(0))], site="lynx")
        client.ingest([mask(0)])
        cluster.links.set("orca", "lynx", delay=0.06)
        for version in range(1, 31):
            (
                writer := threading.Thread(
                    target=client.ingest, args=[[mask(version)]], kwargs={"replace": True}
                )
            ).start()
            time.sleep(0.005 * version)
            answers.append(client.extract(request, reduce=how))
            writer.join()

        def mean(result):
            return result.series()[0].values.item()

        pairs = [
            (mean(one), mean(client.extract(request, reduce=how, as_of=one.snapshot)))
            for one in answers
        ]
    others = [pair for pair in pairs if pair[0] != pair[1]]
    assert not others, (
        f"{len(others)} of {len(pairs)} answers differ from what their own snapshots give:"
        f" {others[:2]}"
    )


@open_bug(2035, is_race=True)
def test_valid_cells_are_found_while_steps_expire():
    feature = POINT | {"nearest": "valid"}
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        client, start = (cluster.connect("orca"), dt.datetime.now(dt.UTC))
        for i in range(10):
            client.ingest(
                [grib(day(i))], site="lynx", expires=start + dt.timedelta(seconds=20 + 2 * i)
            )
        client.ingest([grib(day(i)) for i in range(10, 20)], site="lynx")
        cluster.links.set("orca", "lynx", delay=0.06)
        got = []
        while dt.datetime.now(dt.UTC) < start + dt.timedelta(seconds=45):
            got.append(
                attempt(lambda: len(client.extract({"param": 167, "date": "all"}, feature=feature)))
            )
    refused = [
        one
        for one in got
        if isinstance(one, Exception) and (not isinstance(one, cubelake.Overloaded))
    ]
    assert len({one for one in got if isinstance(one, int)}) > 1, "nothing expired"
    assert not refused, (
        f"{len(refused)} of {len(got)} requests were refused during 10 expiries:"
        f" {[show(one) for one in refused[:1]]}"
    )


@open_bug(2036, is_race=True)
def test_grib_is_cropped_while_steps_expire():
    request = {"param": 167, "date": "all"} | {"area": "60/0/30/40"}
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        client, start = (cluster.connect("orca"), dt.datetime.now(dt.UTC))
        for i in range(10):
            client.ingest(
                [grib(day(i))], site="lynx", expires=start + dt.timedelta(seconds=20 + 2 * i)
            )
        client.ingest([grib(day(i)) for i in range(10, 20)], site="lynx")
        cluster.links.set("orca", "lynx", delay=0.06)
        url, headers = (
            cluster.url("orca") + "/v1/download?format=grib",
            {"Authorization": f"Bearer {cluster.token}"},
        )
        counts, refused = ([], [])
        while dt.datetime.now(dt.UTC) < start + dt.timedelta(seconds=45):
            try:
                with urllib.request.urlopen(
                    urllib.request.Request(url, json.dumps({"request": request}).encode(), headers)
                ) as reply:
                    counts.append(reply.read().count(b"GRIB"))
            except urllib.error.HTTPError as error:
                refused += [(error.code, json.load(error)["message"][:200])] * (error.code != 429)
    assert len(set(counts)) > 1, "nothing expired"
    assert not refused, (
        f"{len(refused)} of {len(refused + counts)} requests were refused during 10 expiries:"
        f" {refused[:1]}"
    )


def test_a_resumed_download_of_a_snapshot_keeps_its_steps():
    fields = [grib(day(i), ni=720, nj=361, packing="grid_simple") for i in range(100)]
    request = {"expver": "0001", "param": 167, "date": f"{day(0)}/to/{day(99)}"}
    with lake(
        sites=["kestrel", "orca"], nodes=1, copies=1, gateways=2, settings={"sealing": False}
    ) as c:
        c.links.set("kestrel", "orca", rate=4000000.0)
        c.stop("orca-gateway-2")
        kestrel, got = (c.connect("kestrel"), [])
        expiry = max(step.expires for step in c.connect("orca").ingest(fields, expires="20s").steps)
        snapshot = kestrel.extract(request, feature=POINT).snapshot

        def download():
            return got.append(
                attempt(lambda: kestrel.download(request, partial=True, as_of=snapshot))
            )

        (analyst := threading.Thread(target=download)).start()
        time.sleep(3)
        assert time.time() < expiry
        c.start("orca-gateway-2")
        time.sleep(max(0, expiry + 5 - time.time()))
        assert analyst.is_alive()
        c.kill("orca-gateway-1")
        c.links.set("kestrel", "orca", rate=0)
        analyst.join()
    count = 0 if isinstance(got[0], Exception) else len(set(got[0].messages()) & set(fields))
    assert not count < 100, (
        f"the download that began before the expiry got {count} of 100 fields:"
        f" {(show(got[0]) if isinstance(got[0], Exception) else got[0].missing)}"
    )


@open_bug(2038, is_race=True)
def test_a_download_keeps_its_steps_when_its_own_gateway_restarts():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=2) as cluster:
        fields, began = (
            [grib(day(i), ni=1440, nj=721, packing="grid_simple") for i in range(40)],
            [],
        )
        with cluster.connect() as writer:
            expires = max(step.expires for step in writer.ingest(fields, expires="20s").steps)
        (reader := cluster.connect()).close()

        def progress(done, total):
            if done and (not began):
                began.append(time.time())
                ports = [one.raddr.port for one in psutil.Process().net_connections() if one.raddr]
                used = {
                    one.name: one.port in ports for one in cluster.config.sites["orca"].gateways
                }
                name = max(used, key=used.get)
                (time.sleep(expires + 4 - time.time()), cluster.kill(name), cluster.start(name))

        got = attempt(
            lambda: reader.download(
                {"expver": "0001", "date": f"{day(0)}/to/{day(39)}"}, progress=progress
            ).messages()
        )
        assert began and began[0] < expires, "this machine is too slow"
    assert got == fields, (
        f"the answer began {expires - began[0]:.0f} s before the expiry, and gave"
        f" {(len(got) if isinstance(got, list) else show(got))}"
    )


@open_bug(2039, is_race=True)
def test_a_step_that_moves_during_a_request_is_delivered():
    with lake(sites=list("abcd"), nodes=3, gateways=1) as c:
        A, D, run, out = (c.connect("a"), c.connect("d"), {"expver": "0001"}, [])
        for site, days in (("a", range(3)), ("b", [3, 4]), ("c", [5])):
            A.ingest([grib(day(i), param=p) for i in days for p in (165, 167)], site=site)
        A.ingest([grib(day(0), expver="0002")], site="a")

        def ask():
            return attempt(
                lambda: len(
                    list(D.extract(run | dict(param=167, date="all", feature=POINT)).fields())
                )
            )

        c.links.set("d", "b", delay=0.9)
        time.sleep(5)
        assert ask() == 6
        (reader := threading.Thread(target=lambda: out.append(ask()))).start()
        time.sleep(0.1)
        A.copy(run | {"date": day(0)}, "c")
        A.release(run | {"date": day(0)}, "a")
        A.withdraw(run | {"param": 165, "date": day(4)}, reason="wrong")
        while reader.is_alive():
            D.extract(dict(expver="0002", param=167, date=day(0), site="a", feature=POINT))
            time.sleep(0.05)
        reader.join()
        assert ask() == 6
    assert out == [6], (
        f"all 6 steps were readable throughout, and the request without `partial` gave:"
        f" {show(out[0])}"
    )


@open_bug(2040, is_race=True)
def test_a_withdrawal_during_a_request_drops_no_expiring_step():
    with lake(sites=list("abd"), nodes=3, gateways=1) as c:
        A, D, run, out = (c.connect("a"), c.connect("d"), {"expver": "0001"}, {})
        c.links.set("d", "b", delay=0.9)
        due = dt.datetime.now() + dt.timedelta(seconds=10)
        for site, days, expires in (("a", [0], due), ("a", [1, 2], "1d"), ("b", [3, 4, 5], "1d")):
            A.ingest(
                [grib(day(i), param=p) for i in days for p in (165, 167)],
                site=site,
                expires=expires,
            )

        def ask(dates):
            out[dates] = show(
                attempt(
                    lambda: len(
                        list(D.extract(run | dict(param=167, date=dates, feature=POINT)).fields())
                    )
                )
            )

        ask("all")
        time.sleep(due.timestamp() - time.time() - 0.25)
        readers = [
            threading.Thread(target=ask, args=[dates]) for dates in ("all", f"{day(0)}/to/{day(5)}")
        ]
        [reader.start() for reader in readers]
        time.sleep(0.1)
        A.withdraw(run | {"param": 165, "date": day(4)}, reason="wrong")
        [reader.join() for reader in readers]
    assert set(out.values()) == {6}, (
        f"requests that began before the first of 6 steps expired gave: {out}"
    )
