"""Upkeep of the catalog itself: its disks, its format, its labels and its size."""
