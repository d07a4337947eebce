"""Reads a field's grid, and stores grid files as fields."""
