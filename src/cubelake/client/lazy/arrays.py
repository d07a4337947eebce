"""What xarray asks of an array that is read only when its values are needed."""

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from cubelake.model.arrays import Ints


class LazyArray(BackendArray):
    shape: tuple[int, ...]
    dtype: np.dtype

    def read(self, taken: list[Ints]) -> NDArray:
        """The cross product of these places, which ascend strictly, along each axis."""
        raise NotImplementedError

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray:
        outer = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, outer, self._outer)

    def _outer(self, key: tuple) -> NDArray:
        """xarray has sorted the places and counted them from the start. It leaves repeats in."""
        taken, repeats = [], {}
        for axis, (own, size) in enumerate(zip(key, self.shape, strict=True)):
            if isinstance(own, slice):
                taken.append(np.arange(*own.indices(size)))
                continue
            places, counts = np.unique(own, return_counts=True)
            if ((places < 0) | (places >= size)).any():
                raise IndexError(f"an index is out of bounds for axis {axis} with size {size}")
            taken.append(places)
            if (counts > 1).any():
                repeats[axis] = counts
        shape = list(map(len, taken))
        values = self.read(taken) if all(shape) else np.empty(shape, self.dtype)
        for axis, counts in repeats.items():
            values = values.repeat(counts, axis)
        dropped = (axis for axis, own in enumerate(key) if isinstance(own, int | np.integer))
        return values.squeeze(tuple(dropped))


def flattened(taken: list[Ints], shape: tuple[int, ...]) -> Ints:
    return taken[0] if len(taken) == 1 else np.ravel_multi_index(np.ix_(*taken), shape).ravel()
