"""Merging stripes of cubes by copying their layers, with no message decoded."""
