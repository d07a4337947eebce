"""Turns a feature and a grid into the cells to extract."""

from cubelake.geometry.features import Circles, Feature, Points, Polygons, Trajectory, is_points
from cubelake.geometry.parsing.polytope import parse_feature

__all__ = ["Circles", "Feature", "Points", "Polygons", "Trajectory", "is_points", "parse_feature"]
