"""Upkeep of sealed storage: sealing, and checking, repairing and moving shards."""
