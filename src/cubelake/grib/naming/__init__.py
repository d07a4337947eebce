"""Gives a field its key, and reads its time."""
