"""A Dataset as the keys and bytes of a Zarr store in format 2. Chunks are read on demand.

Every chunk exists, even one that is all NaN, since a reader takes an absent chunk for fill.
"""

import itertools
import json
import math
from collections.abc import Iterator, Mapping
from hashlib import sha256
from typing import Any

import numpy as np
import xarray as xr
from numcodecs import Blosc
from numpy.typing import NDArray
from xarray import conventions

from cubelake.client.export.calendars import TIME_ENCODING
from cubelake.client.export.dataset import CHUNK_VALUES, chunk_shape
from cubelake.client.results.times import NO_TIME
from cubelake.errors import BadRequest, TooLarge
from cubelake.protocol.zarr import Chunks

CODEC = Blosc("lz4", 5, Blosc.SHUFFLE)
SHAPES = {"series": (16384, 4), "maps": (32, 16384)}  # the most steps, and the cells for so many
ON_DISK = SHAPES | {"series": (16384, 16)}  # A file costs more, and its further cells far less.
MOST_CHUNK_VALUES = 1 << 26
GROUP, CONSOLIDATED = ".zgroup", ".zmetadata"

Place = tuple[int, ...]  # of a chunk, in the grid of an array's chunks


class ZarrArray:
    def __init__(self, variable: xr.Variable, chunks: tuple[int, ...], dtype: Any = None) -> None:
        self.variable, self.chunks = variable, chunks
        self.dtype = np.dtype(dtype or variable.dtype)
        self.counts = [-(-size // own) for size, own in zip(variable.shape, chunks, strict=True)]

    def metadata(self) -> dict[str, Any]:
        attributes = dict(self.variable.attrs)
        fill = attributes.pop("_FillValue", None)
        described = {
            "zarr_format": 2,
            "shape": self.variable.shape,
            "chunks": self.chunks,
            "dtype": self.dtype.str,
            "compressor": CODEC.get_config(),
            "fill_value": "NaN" if self.dtype.kind == "f" else fill,
            "filters": None,
            "order": "C",
        }
        return {".zarray": described, ".zattrs": attributes | {"_ARRAY_DIMENSIONS": self.dims}}

    @property
    def dims(self) -> list[str]:
        return list(map(str, self.variable.dims))

    def places(self) -> Iterator[Place]:
        return itertools.product(*map(range, self.counts))

    def place_of(self, name: str) -> Place | None:
        parts = name.split(".")
        if not all(part.isascii() and part.isdigit() and len(part) < 20 for part in parts):
            return None
        place = tuple(map(int, parts))[: len(self.counts)]
        is_inside = len(place) == len(self.counts) and all(map(int.__lt__, place, self.counts))
        return place if is_inside and chunk_name(place) == name else None

    def slices(self, place: Place) -> tuple[slice, ...]:
        pairs = zip(place, self.chunks, strict=True)
        return tuple(slice(at * size, (at + 1) * size) for at, size in pairs)

    def read(self, place: Place) -> bytes:
        return self.packed(self.variable[self.slices(place)].values)

    def packed(self, values: NDArray) -> bytes:
        """A chunk at an edge is padded to the full size."""
        if values.shape != self.chunks:
            values, inside = np.zeros(self.chunks, self.dtype), values
            values[tuple(map(slice, inside.shape))] = inside
        flat = np.ascontiguousarray(values, self.dtype).ravel()
        return CODEC.encode(flat.view(np.uint32) if self.dtype.kind == "U" else flat)


class ZarrLayout:
    def __init__(self, arrays: Mapping[str, ZarrArray], attributes: Mapping[str, Any]) -> None:
        self.arrays = arrays
        described: dict[str, Any] = {GROUP: {"zarr_format": 2}, ".zattrs": attributes}
        for name, array in arrays.items():
            described |= {f"{name}/{key}": own for key, own in array.metadata().items()}
        described[CONSOLIDATED] = {"zarr_consolidated_format": 1, "metadata": dict(described)}
        self.metadata = {
            key: json.dumps(own, default=lambda value: value.tolist()).encode()
            for key, own in described.items()
        }

    @classmethod
    def of(cls, dataset: xr.Dataset, chunks: Chunks, dtype: Any = None) -> "ZarrLayout":
        """`dtype` is that of the data variables, if they are to be rounded."""
        sizes = chunk_sizes(dataset, chunks)
        variables, attributes = conventions.encode_dataset_coordinates(dataset)
        arrays = {}
        for name, variable in variables.items():
            if name in dataset.data_vars:
                shape = tuple(sizes[str(one)] for one in variable.dims)
                arrays[str(name)] = ZarrArray(variable, shape, dtype)
            else:
                arrays[str(name)] = whole_array(_encoded(variable))
        return cls(arrays, attributes)

    def chunk(self, key: str) -> tuple[ZarrArray, Place] | None:
        name, _, rest = key.rpartition("/")
        place = array.place_of(rest) if (array := self.arrays.get(name)) else None
        return None if not array or place is None else (array, place)

    def get(self, key: str) -> bytes | None:
        """None only for a key that the store does not have. Any failure to read raises."""
        found = self.chunk(key)
        return found[0].read(found[1]) if found else self.metadata.get(key)

    def fingerprint(self) -> str:
        """Equal if each value has the same place. Arrays of cells are too large to go into it."""
        digest = sha256()
        for name, array in self.arrays.items():
            digest.update(repr((name, array.dims, array.variable.shape, array.chunks)).encode())
            if array.dims == [name] or name == "time" or name.endswith("_present"):
                digest.update(array.variable.values.tobytes())
        return digest.hexdigest()[:32]


def whole_array(variable: xr.Variable) -> ZarrArray:
    """For labels, which are read in large pieces."""
    return ZarrArray(variable, chunk_shape(variable.shape, CHUNK_VALUES))


def chunk_name(place: Place) -> str:
    return ".".join(map(str, place)) or "0"


def time_and_place(dataset: xr.Dataset) -> tuple[list[str], list[str]]:
    """The dimensions along each, in the order of the data's."""
    dimensions = dict.fromkeys(str(one) for own in dataset.data_vars.values() for one in own.dims)
    of_place = {*dataset["latitude"].dims, *dataset["longitude"].dims}
    times = [one for one in dimensions if one in dataset["time"].dims]
    return times, [one for one in dimensions if one in of_place]


def tile(shape: list[int], cells: int) -> tuple[int, ...]:
    """About square, with sides that are powers of two, unless the grid is narrower than that."""
    if len(shape) < 2:
        return chunk_shape(shape, cells)
    rows = min(shape[0], 1 << (cells.bit_length() - 1) // 2)
    return rows, min(shape[1], cells // rows)


def chunk_sizes(dataset: xr.Dataset, chunks: Chunks, shapes: dict = SHAPES) -> dict[str, int]:
    """By dimension. Those that a mapping leaves out are whole."""
    whole = {str(name): size for name, size in dataset.sizes.items()}
    if isinstance(chunks, str):
        if chunks not in SHAPES:
            raise BadRequest(f"chunks are `series`, `maps` or sizes by dimension, not {chunks!r}")
        (times, places), (steps, cells) = time_and_place(dataset), shapes[chunks]
        along = chunk_shape([whole[one] for one in times], steps)
        while 2 * math.prod(along) <= steps:  # Tiny chunks would cost more than their values.
            steps, cells = steps // 2, cells * 2
        across = tile([whole[one] for one in places], cells)
        return dict.fromkeys(whole, 1) | dict(zip(times + places, along + across, strict=True))
    if wrong := [name for name, size in chunks.items() if name not in whole or size < 1]:
        raise BadRequest(f"{wrong[0]!r} needs a size from 1, and must be one of {', '.join(whole)}")
    sizes = {name: min(size, chunks.get(name, size)) for name, size in whole.items()}
    for own in dataset.data_vars.values():
        if (count := math.prod(sizes[str(one)] for one in own.dims)) > MOST_CHUNK_VALUES:
            raise TooLarge(f"a chunk may have {MOST_CHUNK_VALUES:,} values, and not {count:,}")
    return sizes


def _encoded(variable: xr.Variable) -> xr.Variable:
    """Only times and texts are changed. The rest may be lazy, and stays unread."""
    if variable.dtype.kind not in "MmO":
        return variable
    variable = xr.Variable(variable.dims, variable.values, variable.attrs, dict(variable.encoding))
    if variable.dtype.kind == "O" and isinstance(variable.values.flat[0], str):
        return variable.astype(str)
    if variable.dtype.kind == "M":
        variable.encoding |= TIME_ENCODING
        variable.encoding |= {"_FillValue": NO_TIME} if np.isnat(variable.values).any() else {}
    return conventions.encode_cf_variable(variable)
