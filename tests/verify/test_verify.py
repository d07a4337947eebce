"""`cubelake verify` on generated files of every kind, and proof that it can fail."""

import gzip
import json
import os
from functools import partial

import numpy as np
import pytest
import shapely

from cubelake.grib.messages.sections import only_field
from cubelake.model.dating import Dating
from cubelake.verify import reference
from cubelake.verify.cuts import cuts
from cubelake.verify.folder import verify
from cubelake.verify.trial import Trial
from tests import gribs
from tests.lake import Simulation

RING = shapely.box(-30, -20, 40, 55).difference(shapely.box(5, 10, 22, 31))
ISLANDS = shapely.MultiPolygon([shapely.box(165, -30, 180, 5), shapely.box(-180, -30, -160, 5)])
POLAR = {"DxInMetres": 90_000, "DyInMetres": 90_000, "scanningMode": 64}
FLIPPED = {
    "scanningMode": 192,
    "latitudeOfFirstGridPointInDegrees": 0,
    "latitudeOfLastGridPointInDegrees": 60,
    "longitudeOfFirstGridPointInDegrees": 30,
    "longitudeOfLastGridPointInDegrees": 0,
}


def files():
    for grid in gribs.GRIDS:
        for edition in (2,) if "healpix" in grid else (1, 2):
            keys = POLAR if "polar" in grid else {}
            field = gribs.message(keys, grid=grid, edition=edition, missing=0.1)
            yield f"{grid}{edition}", [field]
    for edition, packings in gribs.PACKINGS.items():
        fields = [
            gribs.message({"step": step}, edition=edition, packing=packing, seed=step)
            for step, packing in enumerate(packings)
        ]
        yield f"packings{edition}", fields
    changing = [("global_ll", "grid_simple"), ("healpix_ring", "grid_ccsds")] * 2
    fields = [
        gribs.message({"dataDate": 20200101 + day}, grid=grid, packing=packing, seed=day)
        for day, (grid, packing) in enumerate([*changing, ("reduced_gg", "grid_complex")])
    ]
    yield "changing", fields
    yield "flipped", [gribs.message(FLIPPED)]
    yield "by-columns", [gribs.message({"scanningMode": 32})]
    yield "alternating", [gribs.message({"scanningMode": 16})]
    yield "real-9999", [gribs.message(values=np.resize([9999, 1, np.nan], 496))]
    yield "constant", [gribs.message(values=np.full(496, 2.5))]
    yield "minutes", [gribs.message({"stepUnits": "m", "step": m}) for m in ("15m", "30m")]
    members = [{"productDefinitionTemplateNumber": 1, "number": n} for n in (1, 2)]
    yield "members", [gribs.message(keys, mars=False) for keys in members]
    spans = [{"stepType": "accum", "stepRange": span} for span in ("0-6", "0-12", "6-12")]
    yield "ranges", [gribs.message(keys, seed=n) for n, keys in enumerate(spans)]
    yield "multi", [gribs.multi_field([gribs.message({"step": n}, seed=n) for n in range(3)])]
    yield "bulletin", [gribs.bulletin(gribs.message(mars=False))]
    hindcast = {"localDefinitionNumber": 30, "stream": "enfh", "referenceDate": 20230101}
    yield "hindcast", [gribs.message(hindcast | {"step": 6})]
    yield "packed.grib2.gz", [gzip.compress(gribs.message())]
    unknown = bytearray(gribs.message(mars=False))
    only_field(unknown).grid[12:14] = b"\x80\x01"
    yield "unknown-grid", [bytes(unknown)]
    yield "spectral", [gribs.spectral()]


def test_every_kind_of_file_is_clean(shared_cluster, run_cli, tmp_path, monkeypatch):
    monkeypatch.setenv("ECCODES_ECKIT_GEO", "1")  # as importing earthkit-data does
    made = dict(files())
    for name, fields in made.items():
        (tmp_path / name).write_bytes(b"".join(fields))
    for name, shape in {"ring": RING, "islands": ISLANDS}.items():
        (tmp_path / f"{name}.geojson").write_text(json.dumps(shape.__geo_interface__))
    (tmp_path / "README").write_text("GRIB files")
    lines = run_cli("verify", shared_cluster, tmp_path, "--jobs", 2).stdout.splitlines()
    reports = {line.split()[1].rstrip(":"): line for line in lines if line.startswith("ok ")}
    assert set(reports) == set(made)
    assert "5 fields on healpix, reduced_gg, regular_ll, 35 cuts" in reports["changing"]
    assert "only stored and downloaded" in reports["unknown-grid"]
    assert "refused by name" in reports["spectral"]


def test_a_bad_file_fails_by_name_on_a_cluster_of_its_own(run_cli, tmp_path):
    (tmp_path / "good.grib").write_bytes(gribs.message())
    (tmp_path / "cut.grib").write_bytes(gribs.message()[:-9])
    done = run_cli("verify", tmp_path, check=False)
    assert done.returncode == 1 and "1 of 2 files failed" in done.stderr
    assert "FAILED cut.grib" in done.stdout and "ok     good.grib" in done.stdout


def test_one_wrong_bit_is_noticed(shared_cluster, tmp_path, monkeypatch):
    def nudged(message, exact=reference.values):
        values = exact(message)
        values[77] = np.nextafter(values[77], 0)
        return values

    monkeypatch.setattr(reference, "values", nudged)
    (path := tmp_path / "a.grib").write_bytes(gribs.message())
    report = Trial(shared_cluster.connect(), path, "nudged", {}).run("orca")
    assert "differs from ecCodes" in report.failure


def test_a_wrong_period_is_noticed(shared_cluster, tmp_path, monkeypatch):
    def longer(self, moments, exact=Dating.periods):
        start, end = exact(self, moments)
        return start - 3600, end

    monkeypatch.setattr(Dating, "periods", longer)
    (path := tmp_path / "a.grib").write_bytes(
        gribs.message({"stepType": "max", "stepRange": "6-12"})
    )
    report = Trial(shared_cluster.connect(), path, "longer", {}).run("orca")
    assert "start is 2020-01-01 05:00:00, and ecCodes gives 2020-01-01 06:00:00" in report.failure


def test_every_file_is_reported_though_its_process_dies(tmp_path):
    for name in ("a.grib", "b.grib"):
        (tmp_path / name).write_bytes(gribs.message())
    reports = list(verify(partial(os._exit, 1), tmp_path, 1))
    assert [(r.file, "crashed" in r.failure) for r in reports] == [
        ("a.grib", True),
        ("b.grib", True),
    ]


@pytest.mark.parametrize("name", ["points", "box", "triangle", "circle", "ring"])
def test_wrong_cells_are_noticed(name):
    grid = reference.centres(gribs.message(grid="healpix_nested"))
    cut = {cut.name: cut for cut in cuts(grid, 1e-8, {"ring": RING})}[name]
    assert cut.misplaced(np.arange(12))


def test_a_sample_of_a_saved_run_leaves_that_run_alone(shared_cluster, tmp_path):
    lake, run = shared_cluster.connect(), Simulation("vrfy")
    lake.ingest(run.steps(range(2)), "orca")
    (path := tmp_path / "sample.grib").write_bytes(run.steps([1, 2]))
    assert not Trial(lake, path, "sample", {}).run("orca").failure
    run.check_readable(lake, range(2))
    assert not lake.download(run.request([2]), partial=True)
    assert len(list(lake.subscribe({"expver": "vrfy"}, timeout=1))) == 2
