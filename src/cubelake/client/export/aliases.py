"""Variables of a NetCDF file that show part of another, and take no room: HDF5's virtual datasets.

The NetCDF library reads them as any other, and cannot write them.
"""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from cubelake.model.arrays import Ints

Index = tuple[int | slice, ...]


class Alias(NamedTuple):
    name: str
    source: str
    dimensions: tuple[str, ...]
    attributes: dict[str, str]
    pieces: list[tuple[slice, Index]]  # along its first dimension, and in the source


def add_aliases(path: Path, aliases: Iterable[Alias], sizes: dict[str, int]) -> None:
    import h5py

    with h5py.File(path, "r+") as file:
        for name, source, dimensions, attributes, pieces in aliases:
            whole = h5py.VirtualSource(".", source, file[source].shape)  # in this very file
            layout = h5py.VirtualLayout(tuple(map(sizes.__getitem__, dimensions)), "f8")
            for here, there in pieces:
                layout[here] = whole[there]
            alias = file.create_virtual_dataset(name, layout, fillvalue=np.nan)
            for axis, dimension in zip(alias.dims, dimensions, strict=True):
                axis.attach_scale(file[dimension])
            alias.attrs["_FillValue"] = np.array([np.nan])
            alias.attrs.update(
                {key: np.bytes_(own.encode()) for key, own in attributes.items() if own}
            )


def evenly_spaced(places: Ints) -> Iterator[tuple[slice, slice]]:
    """Ascending places as slices, each with the slice of the list that it stands for."""
    steps = np.diff(places)
    bends = np.append(np.flatnonzero(np.diff(steps)) + 1, len(places) - 1)
    start = 0
    while start < len(places):
        last = int(bends[min(int(bends.searchsorted(start, "right")), len(bends) - 1)])
        step = int(steps[start]) if last > start else 1
        yield slice(int(places[start]), int(places[last]) + 1, step), slice(start, last + 1)
        start = last + 1
