"""Reads NetCDF, Zarr and xarray's objects by the CF conventions, and makes fields of them."""
