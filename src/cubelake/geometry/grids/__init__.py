"""Grids: each finds the cell nearest to a point, and the cells inside an area."""
