"""A lazy view as Zarr: a read-only store, and a copy on disk."""
