"""The corners of an unstructured grid's cells, of which only the centres are stored."""

import numpy as np

from cubelake.geometry.sphere import to_degrees, to_vectors
from cubelake.model.arrays import Floats

_FURTHEST = 1.5  # times the way to a cell's third neighbour: only a grid's outer cells pass it


def voronoi_corners(latitude: Floats, longitude: Floats, count: int) -> tuple[Floats, Floats]:
    """[cell, corner] of the first `count` centres, anticlockwise. The rest are their neighbours.

    A cell is the ground that is nearest to its centre. One with fewer corners repeats its last.
    Raises ValueError if centres coincide or are too few.
    """
    from scipy.spatial import KDTree, QhullError, SphericalVoronoi

    centres = to_vectors(latitude, longitude)
    try:
        diagram = SphericalVoronoi(centres, threshold=1e-9)
        diagram.sort_vertices_of_regions()
    except (QhullError, TypeError) as error:
        raise ValueError(str(error)) from error
    regions = diagram.regions[:count]
    lengths = np.fromiter(map(len, regions), np.int64)
    place = np.minimum(np.arange(lengths.max()), lengths[:, None] - 1)
    listed = np.concatenate(regions)[(lengths.cumsum() - lengths)[:, None] + place]
    own = centres[:count, None]
    spokes = diagram.vertices[listed] - own
    reach = _FURTHEST * KDTree(centres).query(centres[:count], [4])[0][:, :, None]
    spokes *= np.minimum(1, reach / np.linalg.norm(spokes, axis=2, keepdims=True))
    clockwise = (np.cross(spokes, np.roll(spokes, -1, 1)) * own).sum(axis=(1, 2)) < 0
    backwards = lengths[clockwise, None] - 1 - place[clockwise]
    spokes[clockwise] = np.take_along_axis(spokes[clockwise], backwards[:, :, None], 1)
    north, east = to_degrees((own + spokes).reshape(-1, 3))
    return north.reshape(count, -1), east.reshape(count, -1)
