"""Turns a feature and a grid into the cells to extract."""

from cubelake.geometry.features import Circles, Feature, Points, Polygons, Trajectory, is_points
from cubelake.geometry.grids.cache import needs_coordinates
from cubelake.geometry.parsing.polytope import parse_feature
from cubelake.geometry.selection import OffGrid, Selection, select
from cubelake.geometry.trajectory import on_path
