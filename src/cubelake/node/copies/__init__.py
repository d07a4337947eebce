"""Volumes that a node holds whole: appending to them, and repairing them."""
