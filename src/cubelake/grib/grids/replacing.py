"""A field on another grid, or on part of its own, as a new message."""

from typing import Any

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.areas import Box
from cubelake.geometry.grids.base import FoundCells
from cubelake.geometry.grids.parallels import row_lengths
from cubelake.geometry.selection import grids
from cubelake.geometry.sphere import running_on, separation
from cubelake.grib.codes import Handle, library, opened
from cubelake.grib.messages.sections import END, join_grib2, only_field
from cubelake.model.arrays import Buffer, Floats, Ints
from cubelake.model.field import GridSpec

BITS = 24
_MISSING = 1e30
_SAMPLES = {"regular_ll": "regular_ll_sfc", "regular_gg": "regular_gg_sfc"}
_SAMPLES |= {"reduced_gg": "reduced_gg_pl_32", "healpix": "regular_ll_sfc"}
_HAS_GRID, _NO_NUMBER = 128, 255  # in GRIB1's first section
_PROCESS = "typeOfGeneratingProcess"
_POST_PROCESSED = {0: 12, 1: 12, 2: 13, 4: 13}  # WMO code table 4.3: analyses, and forecasts
_ASTRAY = 1e-9  # as a haversine: 0.004 degrees, for GRIB1 states thousandths


class NewGrid:
    """A whole grid as it is stored, or the cells of a box, from north to south and west to east."""

    def __init__(self, spec: GridSpec, cells: FoundCells | None, box: Box) -> None:
        is_whole = cells is None or len(cells.index) == spec.size
        if spec.kind not in _SAMPLES or (spec.kind == "healpix" and not is_whole):
            raise BadRequest(
                f"GRIB cannot hold an `area` of a {spec.kind} grid: add a `grid` such as 0.25/0.25"
                " or O320, or use a `boundingbox` feature"
            )
        self._spec, self._cells = spec, cells
        self._order: Ints | slice = slice(None)
        self._blanks: dict[int, bytes] = {}
        given = spec.parameters
        if spec.kind == "healpix":
            self._keys: dict[str, Any] = {"gridType": "healpix", "Nside": given["nside"]}
            self._keys |= {"ordering": int(given["order"] == "nested")}
            self._keys |= {"longitudeOfFirstGridPointInDegrees": 45.0}
        else:
            self._keys = self._describe_rows(box)

    def _describe_rows(self, box: Box) -> dict[str, Any]:
        grid, given, cells = grids.get(self._spec), self._spec.parameters, self._cells
        is_reduced = self._spec.kind == "reduced_gg"
        around = is_reduced and box.east - box.west > 360 - 1e-6
        if cells is None:
            corners = grid.at(np.array([0, self._spec.size - 1]))
            latitude, (row, _) = corners.latitude, grid.locate(corners.index)
            west, east = given["west"], given["west"] + given["width"]
        else:
            longitude = cells.longitude if around else running_on(cells.longitude, box.west)
            self._order = np.lexsort((longitude, -cells.latitude))
            latitude, (row, _) = cells.latitude, grid.locate(cells.index)
            west, east = longitude.min(), longitude.max()
        rows = int(np.ptp(row)) + 1
        keys: dict[str, Any] = {"N": given["n"]} if "n" in given else {}
        if is_reduced:
            top = round((90 - latitude.max()) / 180 * (2 * given["n"] + 0.5) - 0.75)
            circles = row_lengths(given)[::-1][top - given["top_row"] :][:rows].tolist()
            west, east = (0.0, 360 - 360 / max(circles)) if around else (box.west, box.east)
            keys |= {"Nj": rows, "pl": circles}
        else:
            columns = self.size // rows
            keys |= {"Ni": columns, "Nj": rows}
            keys["iDirectionIncrementInDegrees"] = given["width"] / max(given["ni"] - 1, 1)
            if "south" in given:
                height = given["north"] - given["south"]
                keys["jDirectionIncrementInDegrees"] = height / max(given["nj"] - 1, 1)
        return keys | {
            "latitudeOfFirstGridPointInDegrees": float(latitude.max()),
            "longitudeOfFirstGridPointInDegrees": float(west),
            "latitudeOfLastGridPointInDegrees": float(latitude.min()),
            "longitudeOfLastGridPointInDegrees": float(east),
        }

    @property
    def size(self) -> int:
        return self._spec.size if self._cells is None else len(self._cells.index)

    def message(self, original: Buffer, values: Floats, *, derived: bool) -> bytes:
        """All that `original` says of the field, with these values. Its own are not read."""
        field, codes = only_field(original), library()
        is_first = field.edition not in self._blanks
        if is_first:
            self._blanks[field.edition] = self._blank(field.edition)
        blank = only_field(self._blanks[field.edition])
        if field.edition == 2:
            joined = join_grib2(*field[1:4], blank.grid, field.product, *blank[6:9])
        else:
            product = bytearray(field.product)
            product[6:8], product[26:28] = (_NO_NUMBER, _HAS_GRID), bytes(2)  # nor a decimal scale
            body = b"".join([product, blank.grid, blank.data, END])
            joined = b"GRIB" + (len(body) + 8).to_bytes(3, "big") + b"\x01" + body
        with opened(joined) as handle:
            if field.edition == 1:
                _copy_levels(original, handle.raw)
            elif derived:
                _mark_derived(handle)
            missing = np.isnan(values := values[self._order])
            handle.set("missingValue", _MISSING)
            handle.set("bitmapPresent", int(missing.any()))
            handle.set("bitsPerValue", BITS)
            codes.codes_set_values(handle.raw, np.where(missing, _MISSING, values))
            if is_first and self._cells is not None:
                self._check_places(handle.raw, self._cells.take(self._order))
            return codes.codes_get_message(handle.raw)

    def _blank(self, edition: int) -> bytes:
        if edition == 1 and self._spec.kind == "healpix":
            raise BadRequest("these fields are GRIB1, which has no HEALPix grid")
        codes = library()
        raw = codes.codes_grib_new_from_samples(f"{_SAMPLES[self._spec.kind]}_grib{edition}")
        try:
            keys: dict[str, Any] = (
                {"tablesVersion": 32, "shapeOfTheEarth": 6} if edition == 2 else {}
            )
            keys |= {"packingType": "grid_simple", "PVPresent": 0} if edition == 1 else {}
            keys |= self._keys | ({"numberOfDataPoints": self.size} if edition == 2 else {})
            for key, value in keys.items():
                (codes.codes_set_array if key == "pl" else codes.codes_set)(raw, key, value)
            codes.codes_set_values(raw, np.zeros(self.size))
            return codes.codes_get_message(raw)
        except codes.CodesInternalError as error:
            raise BadRequest(f"GRIB{edition} cannot describe this grid: {error}") from error
        finally:
            codes.codes_release(raw)

    @staticmethod
    def _check_places(raw: int, cells: FoundCells) -> None:
        """A reader must find each value where it belongs, whatever the header rounds."""
        north, east = (library().codes_get_array(raw, key) for key in ("latitudes", "longitudes"))
        if len(north) != len(cells.index) or separation(north, east, *cells[1:]).max() > _ASTRAY:
            raise BadRequest("GRIB cannot describe this `area` of this grid: round its edges")


def _mark_derived(handle: Handle) -> None:
    """Unless the kind of process says what the field is, as for an error or some local names."""
    process, param = handle.integer(_PROCESS), handle.integer("paramId")
    if process in _POST_PROCESSED:
        handle.set(_PROCESS, _POST_PROCESSED[process])
        if handle.integer("paramId") != param:
            handle.set(_PROCESS, process)


def _copy_levels(original: Buffer, raw: int) -> None:
    """GRIB1 keeps the coefficients of model levels with its grid."""
    with opened(original) as source:
        if source.integer("PVPresent"):
            library().codes_set(raw, "PVPresent", 1)
            library().codes_set_array(raw, "pv", library().codes_get_array(source.raw, "pv"))
