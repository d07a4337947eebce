"""Sealed storage on a node: its shards, and reading, building and repairing them."""
