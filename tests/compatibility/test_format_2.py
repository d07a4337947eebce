"""What the first release of format 2 stored: shards beside copies, and simulations' histories."""

import contextlib
import itertools
import json
import shutil

import pytest

import cubelake
from cubelake import grib
from cubelake.node.shards.file import Shard
from cubelake.protocol.formats import FORMAT
from tests.compatibility.store_a_cluster import SITE, digest, history
from tests.compatibility.store_format_2 import (
    ARCHIVE,
    EMBARGOED,
    NEW,
    OLD,
    PROJECT,
    REASON,
    SCHEDULED,
)
from tests.compatibility.test_stored_clusters import GLOBE, canonical, check_events, unpacked
from tests.lake import eventually, total


def check_fields(lake, expected):
    assert sorted(map(canonical, lake.keys())) == sorted(
        canonical(field["key"]) for field in expected["fields"]
    )
    for field in expected["fields"]:
        message = bytes(lake.download(field["key"]))
        (cut,) = lake.extract(field["key"], feature=GLOBE).fields()
        assert digest(message) == field["message"]
        assert cut.values.tobytes() == grib.decode(message).tobytes()
        assert digest(cut.values.tobytes()) == field["values"]
    mean = lake.extract({"source": "large", "reduce": "area-mean"}, feature=GLOBE)
    stored = grib.decode(bytes(lake.download({"source": "large"})))
    assert mean.series()[0].values.item() == pytest.approx(stored.mean(), rel=1e-12)


def check_simulations(lake, expected):
    listed = history(lake)
    assert listed.keys() == expected["streams"].keys()
    for name, stored in expected["streams"].items():
        check_events(lake, name, listed[name]["events"], stored["events"])
        assert listed[name] | {"events": []} == stored | {"events": []}
    then = lake.download(OLD.request(range(8)), as_of=expected["snapshot"]).messages()
    assert sorted(map(digest, then)) == expected["then"]
    (withdrawn,) = lake.download(NEW.request([7, 8], ["2t"]), partial=True).missing
    assert (withdrawn.reason, withdrawn.note) == ("withdrawn", REASON)
    (due,) = lake.download(SCHEDULED.request([], ["2t"]) | {"date": "all"}, partial=True).missing
    assert (due.reason, due.key["date"]) == ("absent", "19900102")
    member, outsider = (
        lake.with_token(lake.issue_token("ana", "read", projects=own)["token"])
        for own in ([PROJECT], [])
    )
    assert len(member.extract(EMBARGOED.request([0, 1]), feature=GLOBE)) == 4
    assert not list(outsider.keys({"expver": EMBARGOED.expver}))
    assert lake.status()["projects"][0]["quota"] == 1 << 30


@pytest.mark.parametrize(
    ("archive", "lost"),
    [
        *itertools.product([ARCHIVE, "format-3"], [None, "node-1", "catalog"]),
        ("format-3-later", "catalog"),
    ],
)
def test_it_reads_back_whole_though_a_folder_is_lost(make_cluster, archive, lost):
    cluster = unpacked(archive, make_cluster)
    expected = json.loads((cluster.folder / "expected.json").read_text())
    if lost:
        shutil.rmtree(cluster.folder / "data" / f"{SITE}-{lost}")
    lake = cluster.up().connect()
    if lost == "node-1":
        cluster.stop(f"{SITE}-{lost}")  # so that its shards are rebuilt for each read
    check_fields(lake, expected)
    check_simulations(lake, expected)
    if not lost:
        assert total(lake, "damaged_blocks") == total(lake, "repaired_bytes") == 0
        with pytest.raises(cubelake.Conflict, match="different bytes"):
            lake.ingest(OLD.steps([6]), stream="climate")
        cluster.down()
        lake = cluster.up(settings={"sealing": True}).connect()
        lake.seal()
        check_fields(lake, expected)


def test_its_stripes_are_rewritten_as_cubes_in_the_background(make_cluster):
    def forms():
        paths = list(cluster.folder.glob("data/*/v1/volumes/*.shard"))
        with contextlib.suppress(FileNotFoundError):
            return {Shard(path, int(path.stem)).info.cubes for path in paths}

    cluster = unpacked(ARCHIVE, make_cluster)
    expected = json.loads((cluster.folder / "expected.json").read_text())
    assert forms() == {False}
    lake = cluster.up(settings={"sealing": True}).connect()
    eventually(lambda: check_fields(lake, expected) or forms() == {True})
    check_fields(lake, expected)
    check_simulations(lake, expected)


def test_its_restarts_withdrawals_and_projects_become_records(make_cluster):
    lake = unpacked(ARCHIVE, make_cluster).up().connect()
    eventually(lambda: lake.status()["catalog"]["format"] == FORMAT)
    heard = list(lake.subscribe("climate", timeout=0))[-1].position
    assert lake.reinstate(NEW.request([7, 8])).shown[0].steps == 1
    NEW.check_readable(lake, range(5, 9))
    assert lake.ingest(OLD.steps([6]), stream="climate", attempt=1).hidden[0].fields == 2
    OLD.check_readable(lake, [4, 6])
    events = lake.subscribe("climate", after=heard, timeout=0)
    assert [event.kind for event in events] == ["step", "withdrawn", "backfill"]
    lake.publish("embargoed")
    EMBARGOED.check_readable(lake.with_token(lake.issue_token("ana", "read")["token"]), [0, 1])
