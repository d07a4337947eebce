"""Writes synthetic files as CMIP6 has them: python examples/write_cmip_files.py FOLDER"""

import sys
from pathlib import Path

import numpy as np
import xarray as xr

RUN = {"mip_era": "CMIP6", "source_id": "Toy-ESM", "variant_label": "r1i1p1f1", "table_id": "Amon"}
TAS = {"standard_name": "air_temperature", "units": "K", "cell_methods": "area: time: mean"}
TIME = {"units": "days since 1850-01-01", "calendar": "360_day", "bounds": "time_bnds"}
LATITUDES, LONGITUDES = np.arange(-87.5, 90, 5), np.arange(2.5, 360, 5)


def monthly_means(experiment: str, first_year: int, last_year: int) -> xr.Dataset:
    months = np.arange((first_year - 1850) * 12, (last_year + 1 - 1850) * 12)
    years, north = (months[:, None, None] + 0.5) / 12, np.sin(np.radians(LATITUDES))[:, None]
    climate = 300 - 30 * north**2 - 11 * north * np.cos(2 * np.pi * years) + 0.03 * (years - 150)
    weather = np.random.default_rng(first_year).normal(size=(len(months), 36, 72))
    variables = {
        "tas": (("time", "lat", "lon"), (climate + weather).astype(np.float32), TAS),
        "time_bnds": (("time", "bnds"), 30.0 * np.add.outer(months, [0, 1])),
    }
    coordinates = {
        "time": ("time", 30.0 * months + 15, TIME),
        "lat": ("lat", LATITUDES, {"units": "degrees_north"}),
        "lon": ("lon", LONGITUDES, {"units": "degrees_east"}),
    }
    return xr.Dataset(variables, coordinates, RUN | {"experiment_id": experiment})


folder = Path(sys.argv[1])
folder.mkdir(exist_ok=True)
monthly_means("historical", 1995, 2014).to_netcdf(folder / "tas_historical.nc")
monthly_means("ssp585", 2015, 2050).to_netcdf(folder / "tas_ssp585.nc")
