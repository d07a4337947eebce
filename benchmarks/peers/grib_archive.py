"""A folder of GRIB files seen as series, through ecCodes alone."""

import hashlib
from collections import defaultdict
from concurrent.futures import Executor
from pathlib import Path
from typing import NamedTuple

import eccodes
import numpy as np

SERIES_KEYS = ("model", "realization", "paramId")
SCALE_KEYS = ("referenceValue", "binaryScaleFactor", "decimalScaleFactor")


class Field(NamedTuple):
    date: int
    path: Path
    offset: int
    length: int

    def handle(self):
        with open(self.path, "rb") as file:
            file.seek(self.offset)
            return eccodes.codes_new_from_message(file.read(self.length))


def find_series(folder: Path, pool: Executor) -> dict[str, list[Field]]:
    series = defaultdict(list)
    for found in pool.map(_list_fields, sorted(folder.glob("*.grib*"))):
        for name, field in found:
            series[name].append(field)
    return {name: sorted(series[name]) for name in sorted(series)}


def cell_directions(field: Field) -> np.ndarray:
    handle = field.handle()
    lat, lon = (np.radians(eccodes.codes_get_array(handle, k)) for k in ("latitudes", "longitudes"))
    eccodes.codes_release(handle)
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=1)


def packed_codes(fields: list[Field]) -> tuple[np.ndarray, np.ndarray]:
    """The 16-bit integers of each field, and its (reference, binary factor, decimal factor)."""
    codes, scales = [], []
    for field in fields:
        handle = field.handle()
        reference, binary, decimal = (eccodes.codes_get_double(handle, k) for k in SCALE_KEYS)
        scale = reference, 2.0**binary, 10.0**-decimal
        values = eccodes.codes_get_values(handle)
        eccodes.codes_release(handle)
        codes.append(np.rint((values / scale[2] - reference) / scale[1]).astype(np.uint16))
        scales.append(scale)
    return np.array(codes), np.array(scales)


def unpack(codes: np.ndarray, scales: np.ndarray, out: np.ndarray) -> None:
    np.multiply(codes, scales[:, 1:2], out=out)
    out += scales[:, 0:1]
    if (scales[:, 2] != 1).any():
        out *= scales[:, 2:3]


def reference_digests(fields: list[Field], places: list[np.ndarray]) -> list[str]:
    """For each place, the hash of the series' values there, from whole decoded fields."""
    digests = [hashlib.sha256() for _ in places]
    for field in fields:
        handle = field.handle()
        values = eccodes.codes_get_values(handle)
        eccodes.codes_release(handle)
        for digest, cells in zip(digests, places, strict=True):
            digest.update(values[cells])
    return [digest.hexdigest() for digest in digests]


def _list_fields(path: Path) -> list[tuple[str, Field]]:
    found = []
    with open(path, "rb") as file:
        while (handle := eccodes.codes_grib_new_from_file(file)) is not None:
            name = "_".join(eccodes.codes_get_string(handle, key) for key in SERIES_KEYS)
            date, offset, length = (
                eccodes.codes_get_long(handle, key) for key in ("dataDate", "offset", "totalLength")
            )
            found.append((name, Field(date, path, offset, length)))
            eccodes.codes_release(handle)
    return found
