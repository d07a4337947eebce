"""A selection as a Zarr store over HTTP, which any gateway serves."""
