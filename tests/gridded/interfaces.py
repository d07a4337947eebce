"""Asks every interface for the same points, and gives what each says of them."""

import csv
import io
import json

import numpy as np

from cubelake import BadRequest


class Interfaces:
    """Each method gives a row of latitude, longitude and value for each point, at the first time.

    The row of a point that the interface lists as off the grid is all NaN.
    """

    def __init__(self, lake, http, selector):
        self._lake, self._http, self._selector = lake, http, selector

    def extract(self, points):
        result = self._lake.extract(self._asking(points), partial=True)
        [series] = result.series()
        rows = np.c_[series.latitude, series.longitude, series.values[0]]
        return _without(rows, [entry.key for entry in result.missing])

    def page(self, points):
        """The web page asks for JSON."""
        document = self._converted("json", points).json()
        [series] = document["series"]
        rows = np.array([series["latitude"], series["longitude"], series["values"][0]], float).T
        return _without(rows, [entry["key"] for entry in document["missing"]])

    def csv(self, points):
        table = list(csv.DictReader(io.StringIO(self._converted("csv", points).text)))
        columns = "latitude", "longitude", "value"
        rows = [[row[name] or "nan" for name in columns] for row in table[: len(points)]]
        listed = [row["missing"].split(": ")[1] for row in table if row.get("missing")]
        keys = [dict(pair.split("=") for pair in text.split(",")) for text in listed]
        return _without(np.array(rows, float), keys)

    def polytope(self, points):
        request = json.dumps(self._asking(points) | {"partial": True})
        answer = self._http.post(
            "/api/v1/requests/any", json={"verb": "retrieve", "request": request}
        )
        job = answer.headers.get("Location", "").rpartition("/")[2]
        while answer.status_code == 202:
            answer = self._http.get(f"/api/v1/requests/{job}")
        coverages = answer.json()["coverages"]
        missing = json.loads(coverages[0]["mars:metadata"].get("missing", "[]"))
        return _of_coverages(coverages[: len(points)], "latitude", "longitude", missing)

    def edr(self, points):
        expver = self._selector["expver"]
        listed = self._http.get("/edr/collections?limit=1000").json()["collections"]
        name = next(own["id"] for own in listed if expver in own["id"].split("_"))
        coords = ",".join(f"({east!r} {north!r})" for north, east in points.tolist())
        query = {"coords": f"MULTIPOINT({coords})", "partial": "true"}
        document = self._http.get(f"/edr/collections/{name}/position", params=query).json()
        coverages = document["coverages"][: len(points)]
        return _of_coverages(coverages, "y", "x", document["cubelake:missing"])

    def view(self, points):
        [view] = self._lake.open_dataset(self._selector).values()
        return from_view(view, points)

    def _asking(self, points):
        return self._selector | {"feature": {"type": "position", "points": points.tolist()}}

    def _converted(self, form, points):
        body = {"request": self._asking(points), "partial": True}
        return self._http.post(f"/v1/extract?format={form}", json=body)


def from_view(view, points):
    rows = np.full((len(points), 3), np.nan)
    for row, (latitude, longitude) in zip(rows, points, strict=True):
        try:
            cell = view.sel(latitude=latitude, longitude=longitude, method="nearest")
        except BadRequest as error:
            assert isinstance(error, KeyError) and len(error.missing) == 1
        else:
            row[:] = cell.latitude, cell.longitude % 360, cell.values.flat[0]
    return rows


def _of_coverages(coverages, north, east, missing):
    rows = [
        [own["domain"]["axes"][axis]["values"][0] for axis in (north, east)]
        + [next(iter(own["ranges"].values()))["values"][0]]
        for own in coverages
    ]
    return _without(np.array(rows, float), [entry["key"] for entry in missing])


def _without(rows, missing):
    listed = [int(key["point"]) - 1 for key in missing]
    assert np.isnan(rows[listed, 2]).all()
    rows[listed] = np.nan
    rows[:, 1] %= 360
    return rows
