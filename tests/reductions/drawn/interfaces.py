"""Asks a question again in every other way, and holds each answer to the bits of Python's."""

import io
import json
import subprocess
import sys

import numpy as np
import pandas as pd
import xarray as xr

from tests.frontends.conftest import Http
from tests.reductions.drawn.questions import selector


class Interfaces:
    """Each method returns [time, place], as `Series.values` is."""

    REDUCING = ("json", "csv", "parquet", "netcdf", "covjson", "polytope", "command_line")
    PLAIN = ("lazy_view", "edr")  # which take no statistics

    def __init__(self, cluster, lake, folder):
        self._cluster, self._lake, self._folder = cluster, lake, folder
        self.http = Http(cluster)

    def json(self, request):
        [series] = json.loads(self._post("json", request))["series"]
        return np.array(series["values"], float)

    def csv(self, request):
        return _of_table(
            pd.read_csv(io.BytesIO(self._post("csv", request)), float_precision="round_trip")
        )

    def parquet(self, request):
        return _of_table(pd.read_parquet(io.BytesIO(self._post("parquet", request))))

    def netcdf(self, request):
        (path := self._folder / "answer.nc").write_bytes(self._post("netcdf", request))
        return _of_dataset(xr.load_dataset(path))

    def covjson(self, request):
        return _of_coverages(json.loads(self._post("covjson", request)))

    def polytope(self, request):
        from polytope.api import Client

        address = {"address": self._cluster.url(), "user_key": self._cluster.token}
        client = Client(config_path=self._folder, insecure=True, quiet=True, **address)
        client.retrieve("any", request, str(path := self._folder / "answer.covjson"))
        return _of_coverages(json.loads(path.read_text()))

    def command_line(self, request):
        (path := self._folder / "answer.csv").unlink(missing_ok=True)
        words = ["extract", str(self._cluster.folder), json.dumps(request), "-o", str(path)]
        subprocess.run([sys.executable, "-m", "cubelake", *words], check=True, capture_output=True)
        return _of_table(pd.read_csv(path, float_precision="round_trip"))

    def lazy_view(self, archive, point):
        [variable] = self._lake.open_dataset(selector(archive), partial=True).data_vars.values()
        return variable.sel(latitude=point[0], longitude=point[1], method="nearest").values

    def edr(self, archive, point):
        listed = self.http.get("/edr/collections").json()["collections"]
        [name] = [own["id"] for own in listed if f"_{archive.name}_" in own["id"]]
        where = {"coords": f"POINT({(point[1] + 180) % 360 - 180} {point[0]})", "partial": "true"}
        answer = self.http.get(f"/edr/collections/{name}/position", params=where).json()
        ranges = [own for coverage in answer["coverages"] for own in coverage["ranges"].values()]
        return np.array([value for own in ranges for value in own["values"]], float)

    def _post(self, form, request):
        answer = self.http.post(f"/v1/extract?format={form}", json={"request": request})
        assert answer.ok, answer.text
        return answer.content


def _of_table(table):
    return (
        table.sort_values("time", kind="stable").value.to_numpy().reshape(table.time.nunique(), -1)
    )


def _of_dataset(dataset):
    [variable] = [own for own in dataset.data_vars.values() if "cell_methods" in own.attrs]
    return variable.transpose("time", ...).values.reshape(dataset.sizes["time"], -1)


def _of_coverages(document):
    """Of points, which have a coverage each."""
    ranges = [own for coverage in document["coverages"] for own in coverage["ranges"].values()]
    return np.array([own["values"] for own in ranges], float).T
