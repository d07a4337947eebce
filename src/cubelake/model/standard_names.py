"""CF's standard names for common parameters that ecCodes gives none, or that of their rate."""

from cubelake.model.field import Variable

_FLUXES = {  # ECMWF's short names for each: the total, and then the rates
    "surface_downwelling_shortwave_flux_in_air": "ssrd avg_sdswrf msdwswrf sdswrf dswrf",
    "surface_downwelling_longwave_flux_in_air": "strd avg_sdlwrf msdwlwrf sdlwrf dlwrf",
    "surface_net_downward_shortwave_flux": "ssr avg_snswrf msnswrf",
    "surface_net_downward_longwave_flux": "str avg_snlwrf msnlwrf",
    "toa_net_downward_shortwave_flux": "tsr avg_tnswrf mtnswrf",
    "surface_downward_sensible_heat_flux": "sshf avg_ishf msshf ishf",
    "surface_downward_latent_heat_flux": "slhf avg_slhtf mslhf",
}
_BY_UNITS = {
    "J m**-2": {f"integral_wrt_time_of_{name}": own.split()[0] for name, own in _FLUXES.items()},
    "W m**-2": _FLUXES | {"toa_incoming_shortwave_flux": "avg_tdswrf mtdwswrf"},
    "kg m**-2 s**-1": {
        "precipitation_flux": "tprate avg_tprate mtpr prate",
        "convective_precipitation_flux": "cpr avg_cpr mcpr",
        "snowfall_flux": "tsrwe avg_tsrwe msr",
    },
    "kg m**-2": {
        "precipitation_amount": "tp",
        "convective_precipitation_amount": "cp acpcp",
        "snowfall_amount": "sf",
        "surface_snow_amount": "sd avg_sd sdwe",
        "runoff_amount": "ro",
        "surface_runoff_amount": "sro",
        "atmosphere_mass_content_of_water_vapor": "tcwv avg_tcwv pwat",
    },
    "m": {
        "lwe_thickness_of_precipitation_amount": "tp",
        "lwe_thickness_of_convective_precipitation_amount": "cp",
        "atmosphere_boundary_layer_thickness": "blh",
        "sea_ice_thickness": "sithick avg_sithick",
        "sea_surface_wave_significant_height": "swh",
    },
    "K": {
        "air_temperature": "2t avg_2t mx2t mn2t mx2t3 mn2t3 mx2t6 mn2t6 mx2t24 mn2t24 tmax tmin",
        "dew_point_temperature": "2d avg_2d dpt",
        "surface_temperature": "skt avg_skt",
        "sea_surface_temperature": "sst avg_tos",
    },
    "m s**-1": {"wind_speed": "10si 100si ws avg_10ws", "wind_speed_of_gust": "10fg i10fg gust"},
    "Pa": {"surface_air_pressure": "sp avg_sp", "air_pressure_at_mean_sea_level": "avg_msl prmsl"},
    "%": {"cloud_area_fraction": "tcc avg_tcc", "relative_humidity": "2r"},
    "(0 - 1)": {"cloud_area_fraction": "tcc", "sea_ice_area_fraction": "ci"},
    "Fraction": {"sea_ice_area_fraction": "siconc avg_siconc"},
}
NAMES = {
    (short_name, units): name
    for units, names in _BY_UNITS.items()
    for name, short_names in names.items()
    for short_name in short_names.split()
}


def standard_name_of(variable: Variable) -> str:
    """What a writer has stated in CF's own terms stays as it is."""
    name = NAMES.get((variable.short_name, variable.units))
    return name if name and variable.cell_methods is None else variable.standard_name
