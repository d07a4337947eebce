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
        """The cross product of these places, which ascend, along each axis."""
        raise NotImplementedError

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray:
        outer = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, outer, self._outer)

    def _outer(self, key: tuple) -> NDArray:
        taken = [
            np.arange(*own.indices(size)) if isinstance(own, slice) else np.atleast_1d(own) % size
            for own, size in zip(key, self.shape, strict=True)
        ]
        dropped = (axis for axis, own in enumerate(key) if isinstance(own, int | np.integer))
        return self.read(taken).squeeze(tuple(dropped))


def flattened(taken: list[Ints], shape: tuple[int, ...]) -> Ints:
    return taken[0] if len(taken) == 1 else np.ravel_multi_index(np.ix_(*taken), shape).ravel()
