"""Runs GRIB files through a live lake, with ecCodes and shapely as the referees."""
