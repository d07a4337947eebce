"""On upgrade, what an older release stored is named as if it had been ingested today."""

import os

import pytest
from msgspec.structs import replace

from cubelake import grib
from cubelake.grib.messages.skimming import header_of, skim
from cubelake.grib.naming.revision import revised
from cubelake.protocol.formats import FORMAT
from tests import gribs
from tests.compatibility.store_a_cluster import SITE
from tests.compatibility.store_misread_fields import ARCHIVE, EARLIER_ARCHIVE, cases, overrides
from tests.compatibility.test_stored_clusters import GLOBE, canonical, unpacked
from tests.lake import eventually

# The first gateway to come to its second correction stops before it, until it is killed.
HOLD = """
import asyncio, os, pathlib
from cubelake.gateway.upkeep.catalog.rereading import _Rereading

gate, record, done = pathlib.Path(__file__).parent, _Rereading._record, []

async def held(self):
    while not (gate / "go").exists():
        await asyncio.sleep(0.02)
    if done and not (gate / "stopped").is_symlink():
        (gate / "stopped").symlink_to(os.environ["HELD"])
        await asyncio.Event().wait()
    done.append(await record(self))

_Rereading._record = held
"""
ADDED_NAMES = {"tp": "lwe_thickness_of_precipitation_amount"}  # by the client, as ecCodes has none


def is_done(lake):
    catalog = lake.status()["catalog"]
    return catalog["format"] == FORMAT and not catalog["streams_to_reread"]


def check(lake):
    for case, messages in cases().items():
        given = overrides(case) | ({"endoffset": "stated"} if case == "ends" else {})
        headers = [grib.describe(message, given) for message in messages]
        keys = [header.variable.key_at(header.base, header.lead) for header in headers]
        assert sorted(map(canonical, lake.keys({"case": case}))) == sorted(map(canonical, keys))
        assert [bytes(lake.download(key)) for key in keys] == messages
        asked = {"case": case, "param": "all", "date": "all", "step": "all"}
        result = lake.extract(asked, feature=GLOBE)
        got = {canonical(field.key): field.values.tobytes() for field in result.fields()}
        assert [got[canonical(key)] for key in keys] == [grib.decode(m).tobytes() for m in messages]
        named = [
            replace(v, standard_name=ADDED_NAMES.get(v.short_name, v.standard_name))
            for v in (header.variable for header in headers)
        ]
        for each in result.series():
            assert each.variable in named
        receipt = lake.ingest(messages, stream=case, set=given)
        assert {step.status for step in receipt.steps} == {"replayed"}


def test_stored_fields_are_corrected_though_the_gateway_that_began_it_dies(make_cluster, tmp_path):
    cluster = unpacked(ARCHIVE, make_cluster)
    cluster.configure(gateways=2)
    (gate := tmp_path / "gate").mkdir()
    (gate / "sitecustomize.py").write_text(HOLD)
    paths = os.pathsep.join(filter(None, [str(gate), os.environ.get("PYTHONPATH")]))
    for name in cluster.names(SITE, "gateway"):
        cluster.start(name, env={"PYTHONPATH": paths, "HELD": name}, wait=False)
    lake = cluster.up().connect()
    assert {key["timespan"] for key in lake.keys({"case": "months"})} == {"fs"}
    unread = lake.status()["catalog"]["streams_to_reread"]
    events = [(e.sequence, e.key["date"]) for e in lake.subscribe("winds", after=0, timeout=0)]
    (gate / "go").touch()
    eventually((gate / "stopped").is_symlink)
    eventually(lambda: 0 < lake.status()["catalog"]["streams_to_reread"] < unread)
    cluster.kill(os.readlink(gate / "stopped"))
    eventually(lambda: is_done(lake))
    check(lake)
    again = [(e.sequence, e.key["date"]) for e in lake.subscribe("winds", after=0, timeout=0)]
    assert again == events
    cluster.down()
    check(cluster.up().connect())


def test_cells_that_were_stored_in_the_wrong_places_move(make_cluster, monkeypatch):
    monkeypatch.setenv("ECCODES_ECKIT_GEO", "1")  # as importing earthkit-data does
    lake = unpacked(EARLIER_ARCHIVE, make_cluster).up().connect()
    monkeypatch.undo()
    eventually(lambda: is_done(lake))
    check(lake)


def test_a_field_gets_the_grid_that_its_message_gives_and_keeps_what_was_set():
    fresh = grib.describe(gribs.message()).variable
    stored = grib.describe(gribs.message(), {"param": "msl", "timespan": "3h"}).variable
    misplaced = type(stored)(stored.key | {"gridspec": "n48-0"}, stored.axes, stored.short_name)
    assert revised(misplaced, fresh).key == stored.key
    assert revised(misplaced, fresh).short_name == "msl"


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("missing", [0, 0.2])
@pytest.mark.parametrize("grid", ["regular_ll", "reduced_gg"])
def test_skimming_finds_the_whole_header(edition, missing, grid, tmp_path, monkeypatch):
    monkeypatch.setattr("cubelake.grib.messages.skimming._STORED_WINDOW", 64)
    message = gribs.message(edition=edition, missing=missing, grid=grid)
    (path := tmp_path / "data").write_bytes(b"before" + message)
    with path.open("rb") as file:
        assert skim(file.fileno(), 6, len(message)) == header_of(message)
