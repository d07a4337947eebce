"""Small GRIB messages of every kind, built with ecCodes."""

import eccodes
import numpy as np

# ecCodes' sample to start from, and the keys to set on it.
GRIDS = {
    "regular_ll": ("regular_ll_sfc", {}),
    "global_ll": (
        "regular_ll_sfc",
        {
            "Ni": 36,
            "Nj": 19,
            "latitudeOfFirstGridPointInDegrees": 90,
            "longitudeOfFirstGridPointInDegrees": 0,
            "latitudeOfLastGridPointInDegrees": -90,
            "longitudeOfLastGridPointInDegrees": 350,
            "iDirectionIncrementInDegrees": 10,
            "jDirectionIncrementInDegrees": 10,
        },
    ),
    "regular_gg": ("regular_gg_sfc", {}),
    "reduced_gg": ("reduced_gg_pl_32", {}),
    "rotated_ll": ("rotated_ll_sfc", {}),
    "polar_stereographic": ("polar_stereographic_sfc", {}),
    "healpix_ring": ("regular_ll_sfc", {"gridType": "healpix", "Nside": 8, "ordering": 0}),
    "healpix_nested": ("regular_ll_sfc", {"gridType": "healpix", "Nside": 8, "ordering": 1}),
}
PACKINGS = {
    1: ("grid_simple", "grid_second_order"),
    2: (
        "grid_simple",
        "grid_ccsds",
        "grid_complex",
        "grid_complex_spatial_differencing",
        "grid_jpeg",
        "grid_png",
        "grid_ieee",
    ),
}
MARS = {
    "setLocalDefinition": 1,
    "localDefinitionNumber": 1,
    "class": "od",
    "type": "fc",
    "stream": "oper",
    "expver": "0001",
}
NO_MARS = {"deleteLocalDefinition": 1, "centre": 7, "generatingProcessIdentifier": 96}


def message(
    keys=None,
    *,
    edition=2,
    grid="regular_ll",
    packing="grid_simple",
    bits=16,
    values=None,
    missing=0.0,
    seed=0,
    mars=True,
):
    """One field, 2020-01-01 00:00 at step 0 unless `keys` (ecCodes keys, set in order) differ.

    NaN in `values` becomes a bitmap, and so does the share `missing` of the seeded values.
    With `mars=False` it comes from NCEP and has no MARS keys.
    """
    sample, grid_keys = GRIDS[grid]
    handle = eccodes.codes_grib_new_from_samples(f"{sample}_grib{edition}")
    try:
        _set(handle, {"tablesVersion": 32} if edition == 2 else {})
        _set(handle, (MARS if mars else NO_MARS) | grid_keys)
        if "Nside" in grid_keys:
            _set(handle, {"longitudeOfFirstGridPointInDegrees": 45, "numberOfDataPoints": 768})
        elif "Ni" in grid_keys and edition == 2:
            _set(handle, {"numberOfDataPoints": grid_keys["Ni"] * grid_keys["Nj"]})
        _set(handle, {"dataDate": 20200101, "dataTime": 0})
        _set(handle, keys or {})
        if values is None:
            random = np.random.default_rng(seed)
            values = random.normal(280, 10, eccodes.codes_get(handle, "numberOfDataPoints"))
            values[random.random(len(values)) < missing] = np.nan
        values = np.asarray(values, float)
        if packing == "grid_png":
            bits = min(bits, 12)  # ecCodes cannot write a PNG that does not compress
        _set(handle, {"missingValue": 1e30, "bitsPerValue": bits})
        _set(handle, {"bitmapPresent": int(np.isnan(values).any())})
        eccodes.codes_set_values(handle, np.nan_to_num(values, nan=1e30))
        if packing != "grid_simple":
            _set(handle, {"packingType": packing})
        return eccodes.codes_get_message(handle)
    finally:
        eccodes.codes_release(handle)


def spectral(edition=2):
    handle = eccodes.codes_grib_new_from_samples(f"sh_pl_grib{edition}")
    try:
        return eccodes.codes_get_message(handle)
    finally:
        eccodes.codes_release(handle)


def changed(original, keys):
    handle = eccodes.codes_new_from_message(bytes(original))
    try:
        _set(handle, keys)
        return eccodes.codes_get_message(handle)
    finally:
        eccodes.codes_release(handle)


def get(original, key, settings=None, kind=None):
    """What ecCodes says for `key`."""
    handle = eccodes.codes_new_from_message(bytes(original))
    try:
        _set(handle, settings or {})
        return eccodes.codes_get(handle, key, kind)
    finally:
        eccodes.codes_release(handle)


def sections(original):
    """A single-field GRIB2 message's sections, by number."""
    found, offset = {}, 16
    while offset < len(original) - 4:
        length = int.from_bytes(original[offset : offset + 4], "big")
        found[original[offset + 4]] = bytes(original[offset : offset + length])
        offset += length
    return found


def assemble(original, parts):
    """A GRIB2 message of the given sections, with the indicator of `original`."""
    body = b"".join(parts)
    return bytes(original[:8]) + (len(body) + 20).to_bytes(8, "big") + body + b"7777"


def multi_field(messages, *, repeat_from=4, reuse_bitmap=False):
    """One GRIB2 message that holds all these fields."""
    parts = list(sections(messages[0]).values())
    for later in map(sections, messages[1:]):
        if reuse_bitmap:
            later[6] = b"\0\0\0\x06\x06\xfe"
        parts += [section for number, section in later.items() if number >= repeat_from]
    return assemble(messages[0], parts)


def bulletin(original):
    """The message as the WMO's telecommunication system wraps it."""
    return b"\x01\r\r\n777\r\r\nHTXA50 KWBC 010000\r\r\n" + original + b"\r\r\n\x03"


def _set(handle, keys):
    for key, value in keys.items():
        if isinstance(value, list):
            eccodes.codes_set_array(handle, key, value)
        else:
            eccodes.codes_set(handle, key, value)
