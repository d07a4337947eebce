"""The client against real gateways and nodes."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
import shapely

import cubelake
from cubelake import grib
from cubelake.client.write import ingest, spool
from cubelake.grib.synthetic import climate_field

POINTS = {"type": "timeseries", "points": [[48.86, 2.35], [-33.9, 151.2], [48.86, 2.35]]}
QUICK = cubelake.Timeouts(connect=1, quiet=0.3)
_versions = itertools.count(7100)


class Run:
    """A simulation whose keys no other test uses."""

    def __init__(self):
        self.keys = {"expver": str(next(_versions))}
        self.stream = f"run-{self.keys['expver']}"

    def field(self, day, param="2t"):
        when = datetime(1990, 1, 1) + timedelta(day)
        return climate_field("icon", param, when, nside=8, keys=self.keys)

    def fields(self, days):
        return [self.field(day) for day in days]

    def request(self, last=None):
        dates = "all" if last is None else f"19900101/to/199001{last + 1:02}"
        return self.keys | {"param": "2t", "date": dates}


@pytest.fixture
def run():
    return Run()


@pytest.fixture
def lake(shared_cluster):
    with cubelake.connect(shared_cluster.folder, site="kestrel") as lake:
        yield lake


def test_a_series_across_sites_is_exact_in_every_form(lake, run, tmp_path):
    messages = run.fields(range(6))
    lake.ingest(messages[3:], site="orca")
    lake.ingest(b"".join(messages[:3]), site="lynx")
    for feature in (POINTS, shapely.box(-20, 30, 40, 60)):
        result = lake.extract(run.request(5), feature=feature)
        (series,) = result.series()
        expected = np.array([grib.decode(message)[series.index] for message in messages])
        assert series.values.tobytes() == result.to_xarray()["2t"].values.tobytes()
        assert series.values.tobytes() == expected.tobytes()
        assert not result.partial and result.site_bytes > 0 and result.bytes_moved > 0
    assert lake.download(run.request(5)).messages() == messages
    assert lake.download(run.request(5), tmp_path / "out.grib").fields == 6
    assert (tmp_path / "out.grib").read_bytes() == b"".join(messages)
    keys = list(lake.keys(run.keys))
    assert keys == [field.key for field in result.fields()]
    assert lake.download(keys[4]) == messages[4]


def test_missing_days_refuse_the_request_or_mark_it(lake, run):
    lake.ingest(run.fields(range(3)))
    with pytest.raises(cubelake.Incomplete) as refusal:
        lake.extract(run.request(4), feature=POINTS)
    result = lake.extract(run.request(4), partial=True, feature=POINTS)
    assert result.partial and len(result) == 3
    assert result.missing == refusal.value.missing
    assert lake.download(run.request(4), partial=True).partial


def test_files_in_any_order_become_whole_steps_in_batches(lake, run, tmp_path, monkeypatch):
    monkeypatch.setattr(ingest, "BATCH_FIELDS", 5)
    (tmp_path / "wind").mkdir()
    (tmp_path / "a.grib").write_bytes(b"".join(run.fields([4, 0, 3, 1, 2])))
    (tmp_path / "a.grib.idx").write_text("not GRIB")
    for day in range(5):
        (tmp_path / "wind" / f"{9 - day}.grib").write_bytes(run.field(day, "10u"))
    seen = []
    receipt = lake.ingest(tmp_path, progress=lambda *counts: seen.append(counts))
    assert [(step.sequence, step.fields) for step in receipt.steps] == [(n, 2) for n in range(1, 6)]
    assert (receipt.site, receipt.fields, receipt.side_streams) == ("kestrel", 10, [])
    assert seen == [(0, 10), (4, 10), (8, 10), (10, 10)]
    assert {step.status for step in lake.ingest(tmp_path).steps} == {"replayed"}


def test_a_cut_file_is_refused_before_anything_is_sent(lake, run, tmp_path):
    (tmp_path / "cut.grib").write_bytes(run.field(1)[:-9])
    with pytest.raises(cubelake.BadGrib, match=r"cut\.grib"):
        lake.ingest([run.field(0), tmp_path / "cut.grib"])
    assert list(lake.keys(run.keys)) == []


def test_a_step_commits_only_on_a_clean_exit(lake, run):
    with pytest.raises(ZeroDivisionError), lake.step(stream=run.stream) as step:
        step.put(run.field(0))
        raise ZeroDivisionError
    with pytest.raises(cubelake.CubelakeError), lake.step(stream=run.stream) as step:
        step.put(run.field(0))
        with pytest.raises(cubelake.BadGrib):
            step.put("not bytes")
    assert step.receipt is None and list(lake.keys(run.keys)) == []
    with lake.step(stream=run.stream) as step:
        step.put(run.field(0))
        step.put(bytearray(run.field(0, "10u")))
    assert [(s.status, s.sequence, s.fields) for s in step.receipt.steps] == [("saved", 1, 2)]


def test_a_step_in_parts_shows_once_all_are_saved(lake, run):
    for part, param in enumerate(["2t", "10u"]):
        assert list(lake.keys(run.keys)) == []
        with lake.step(site="orca", stream=run.stream, part=part, of=2, attempt=0) as step:
            step.put(run.field(0, param))
    assert len(list(lake.keys(run.keys))) == 2


def test_expiry_is_stated_listed_and_extended(lake, run):
    until = datetime.now(UTC).replace(microsecond=0) + timedelta(days=2)
    receipt = lake.ingest(run.fields([0, 1]), stream=run.stream, expires=until)
    assert receipt.steps[0].expires == until.timestamp()
    assert lake.extend(run.stream, timedelta(days=9), first=2).steps == 1
    (own,) = [s for site in lake.ls().sites for s in site.streams if s.name == run.stream]
    assert own.first_expiry == until.timestamp() < own.last_expiry


def test_a_named_cursor_moves_only_when_told(lake, run):
    lake.ingest(run.fields(range(3)), site="orca", stream=run.stream)
    events = lake.subscribe(run.stream, site="orca", cursor="reader")
    next(events).ack()
    assert lake.download(next(events).key) == run.field(1)
    again = lake.subscribe(run.stream, site="orca", cursor="reader", timeout=0.2)
    assert [event.sequence for event in again] == [2, 3]


def test_threads_share_one_lake(lake, run):
    lake.ingest(run.fields(range(4)))
    with ThreadPoolExecutor(8) as threads:
        results = threads.map(lambda n: lake.extract(run.request(n % 4), feature=POINTS), range(40))
    assert [len(result) for result in results] == [1, 2, 3, 4] * 10


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_writers_readers_and_subscribers_outlive_their_gateway(
    make_cluster, run, monkeypatch, fault
):
    monkeypatch.setattr(spool, "IN_MEMORY", len(run.field(0)) + 100)
    cluster = make_cluster(gateways=2)
    lake = cubelake.connect(cluster.url("kestrel"), token=cluster.token, timeouts=QUICK)
    events = lake.subscribe(run.stream)
    for day, gateway in enumerate(cluster.names(role="gateway")):
        with lake.step(stream=run.stream) as step:
            step.put(run.field(day))
            step.put(run.field(day, "10u"))
            getattr(cluster, fault)(gateway)
        assert step.receipt.fields == 2
        assert next(events).sequence == day + 1
        for _ in range(2):
            assert lake.download(run.request(day)).messages() == run.fields(range(day + 1))
        cluster.resume(gateway) if fault == "pause" else cluster.start(gateway)


def test_tls_needs_the_lake_s_authority(make_cluster, run, monkeypatch):
    monkeypatch.delenv("CUBELAKE_CA", raising=False)
    cluster = make_cluster(tls=True)
    cubelake.connect(cluster.folder).ingest(run.field(0))
    url, authority = cluster.url("kestrel"), cluster.folder / "tls" / "ca.pem"
    lake = cubelake.connect(url, token=cluster.token, ca=authority)
    assert lake.download(run.request()) == run.field(0)
    with pytest.raises(cubelake.Unauthorized, match="ca="):
        cubelake.connect(url, token=cluster.token)
    with pytest.raises(cubelake.Unauthorized):
        lake.with_token("wrong").ingest(run.fields(range(300)))
    monkeypatch.setenv("CUBELAKE_CA", str(authority))
    assert cubelake.connect(url, token=cluster.token).download(run.request()) == run.field(0)


def test_a_subscriber_waits_through_the_loss_of_the_stream_s_site(make_cluster, run):
    cluster = make_cluster(sites=("kestrel", "orca"))
    lake = cubelake.connect(cluster.folder, site="kestrel")
    lake.ingest(run.field(0), site="orca", stream=run.stream)
    events = lake.subscribe(run.stream, site="orca")
    assert next(events).sequence == 1
    cluster.kill(*cluster.names(site="orca"))
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(next, events)
        try:
            with pytest.raises(cubelake.Unavailable):
                next(lake.subscribe(run.stream, site="orca", after=1, timeout=0.5))
        finally:
            cluster.start(*cluster.names(site="orca"))
            lake.ingest(run.field(1), site="orca", stream=run.stream)
        assert waiting.result().sequence == 2
