"""Sends GRIB to a site, as files or as the steps of a running simulation."""
