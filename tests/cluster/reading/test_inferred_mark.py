"""An answer that rests on an undeclared schedule says so, through every interface."""

import csv
import json

import pyarrow.parquet
import requests
import xarray as xr

from tests.lake import BOX, Simulation


def test_every_interface_names_the_inferred_keys_until_they_are_declared(
    shared_cluster, run_cli, tmp_path
):
    lake, request = shared_cluster.connect(), "expver=mark, param=2t, date=all, time=0"
    lake.ingest(Simulation("mark").steps(range(3)))

    def header(path, **more):
        body = {"request": {"expver": "mark", "param": "2t", "date": "all", "time": 0} | more}
        headers = {"Authorization": f"Bearer {shared_cluster.token}"}
        answer = requests.post(lake.sites["orca"][0] + path, json=body, headers=headers)
        assert answer.ok, answer.text
        return answer.headers.get("X-Inferred", "")

    def column(result, **terms):
        with result.save(tmp_path / "a.csv", **terms).open() as file:
            (text,) = {row.get("inferred", "") for row in csv.DictReader(file)}
        return text

    def marks():
        result = lake.extract(request, feature=BOX)
        lists = [
            result.inferred,
            lake.extract(request, feature=BOX).inferred,  # The gateway remembers this ruling.
            lake.extract(request, feature=BOX, reduce="area-mean").inferred,
            lake.download(request).inferred,
            lake.download(request, tmp_path / "a.grib").inferred,
            json.loads(result.save(tmp_path / "a.json").read_text())["inferred"],
        ]
        table = pyarrow.parquet.read_schema(result.save(tmp_path / "a.parquet"))
        printed = run_cli("download", shared_cluster, request, "-o", tmp_path / "b.grib").stderr
        beside = tmp_path / "a.grib.inferred.txt"
        return [
            beside.read_text().strip() if beside.exists() else "",
            *map(",".join, lists),
            xr.load_dataset(result.save(tmp_path / "a.nc")).attrs.get("inferred", ""),
            column(result),
            column(lake.extract(request, feature=BOX, reduce="area-mean"), wide=True),
            table.metadata.get(b"inferred", b"").decode(),
            lake.open_dataset(request).attrs.get("inferred", ""),
            header("/v1/download?format=grib"),
            header("/v1/extract?format=csv", feature=BOX),
            printed.partition("no schedule declares it: ")[2].partition("\n")[0],
        ]

    assert marks() == ["date"] * 15
    assert lake.download("expver=mark, param=2t, date=19900101/19900102").inferred == []
    lake.declare({"expver": "mark"}, "1d")
    assert marks() == [""] * 15
