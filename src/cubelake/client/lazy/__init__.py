"""A lazy xarray Dataset on one snapshot. What is selected and then read becomes a request."""
