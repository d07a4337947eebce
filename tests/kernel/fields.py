"""Fields that ecCodes writes and decodes, as the referee for the kernel."""

from typing import NamedTuple

import eccodes
import numpy as np

from cubelake import kernel
from cubelake.kernel import portable
from cubelake.model.field import Packing

MISSING = 1e30


class Field(NamedTuple):
    message: bytes
    packing: Packing
    values: np.ndarray  # as ecCodes decodes them


def encode(values, *, bits=16, decimal=0, edition=2, ccsds=None):
    """`ccsds` is (flags, block size, reference sample interval), or None for simple packing."""
    handle = eccodes.codes_grib_new_from_samples(f"regular_ll_sfc_grib{edition}")
    keys = {"Ni": len(values), "Nj": 1}
    if edition == 2:
        keys["numberOfDataPoints"] = len(values)
    if ccsds:
        eccodes.codes_set(handle, "packingType", "grid_ccsds")
        keys |= zip(("ccsdsFlags", "ccsdsBlockSize", "ccsdsRsi"), ccsds, strict=True)
    keys |= {"decimalScaleFactor": decimal, "bitsPerValue": bits}
    if np.isnan(values).any():
        keys |= {"missingValue": MISSING, "bitmapPresent": 1}
    for key, value in keys.items():
        eccodes.codes_set(handle, key, value)
    eccodes.codes_set_values(handle, np.nan_to_num(values, nan=MISSING))
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return read(message)


def read(message):
    handle = eccodes.codes_new_from_message(message)

    def key(name):
        return eccodes.codes_get_long(handle, name) if eccodes.codes_is_defined(handle, name) else 0

    eccodes.codes_set(handle, "missingValue", MISSING)
    values = eccodes.codes_get_values(handle)
    values[values == MISSING] = np.nan
    bitmap_section = "offsetSection3" if key("edition") == 1 else "offsetSection6"
    packing = Packing(
        kind=eccodes.codes_get(handle, "packingType").removeprefix("grid_"),
        cells=len(values),
        count=int(np.isfinite(values).sum()),
        bits=key("bitsPerValue"),
        reference=eccodes.codes_get_double(handle, "referenceValue"),
        binary_scale=key("binaryScaleFactor"),
        decimal_scale=key("decimalScaleFactor"),
        data_offset=key("offsetBeforeData"),
        data_length=key("offsetAfterData") - key("offsetBeforeData"),
        bitmap_offset=key(bitmap_section) + 6 if key("bitmapPresent") else -1,
        ccsds_flags=key("ccsdsFlags"),
        ccsds_block_size=key("ccsdsBlockSize"),
        ccsds_rsi=key("ccsdsRsi"),
    )
    eccodes.codes_release(handle)
    return Field(message, packing, values)


def patchwork(rng, cells, bits):
    """Stretches of every roughness, so that each CCSDS coding option is the best somewhere."""
    top = 2.0**bits - 1
    stretches = [np.array([0, top])]
    while sum(map(len, stretches)) < cells:
        length = int(rng.choice([5, 70, 300, 1500, 6000]))
        level = rng.choice([0, top, rng.uniform(0, top)])
        flat = np.zeros(length)
        specks = 1.0 * (rng.random(length) < 0.1)
        walk = rng.normal(0, 2 ** rng.uniform(-1, bits), length)
        noise = rng.uniform(-top, top, length)
        stretches.append(level + (flat, specks, walk, walk, noise)[rng.integers(5)])
    return np.concatenate(stretches)[:cells].clip(0, top).round()


def with_holes(rng, values):
    run = int(rng.choice([1, 9, 700]))
    absent = rng.random(len(values)) < rng.choice([0.01, 0.3, 0.9])
    absent = np.repeat(absent[: len(values) // run + 1], run)[: len(values)]
    absent[:2] = False
    return np.where(absent, np.nan, values)


def random_field(rng, *, bits=None, kind=None, bitmap=None, most_cells=30_000):
    bits = bits or int(rng.integers(1, 33))
    kind = kind or rng.choice(["grib1", "simple", "ccsds", "ccsds"])
    cells = int(rng.choice([rng.integers(2, 600), 4096, 8192, rng.integers(600, most_cells)]))
    # ecCodes may refuse to write the widest values with a decimal scale.
    decimal = int(rng.choice([0, 0, 0, -2, 1, 2, 6])) if bits < 32 else 0
    values = (patchwork(rng, cells, bits) + rng.integers(-300, 300)) / 10.0**decimal
    if rng.random() < 0.4 if bitmap is None else bitmap:
        values = with_holes(rng, values)
    ccsds = None
    if kind == "ccsds":
        flags = int(rng.choice([14, 14, 14, 12, 10, 8, 6, 0]))
        block = int(rng.choice([8, 16, 32, 64]))
        if not 4 < bits <= 8 and rng.random() < 0.5:
            flags |= 16  # the restricted set of coding options
        if rng.random() < 0.15:
            flags, block = flags | 64, int(rng.choice([2, 6, 10, 24, 62]))
        ccsds = flags, block, int(rng.choice([1, 3, 64, 100, 128, 4096]))
    edition = 1 if kind == "grib1" else 2
    return encode(values, bits=bits, decimal=decimal, edition=edition, ccsds=ccsds)


def random_ranges(rng, cells):
    edges = np.sort(rng.integers(0, cells + 1, 2 * int(rng.choice([1, 3, 40]))))
    ranges = edges.reshape(-1, 2)
    if rng.random() < 0.5:
        ranges[:, 1] = np.minimum(ranges[:, 1], ranges[:, 0] + rng.integers(1, 20))
    return ranges


def cut(values, ranges):
    return np.concatenate([values[start:stop] for start, stop in ranges])


def decoded(tile, rows, cells):
    out = np.full((rows, cells), -1.0)
    decode_by_both(tile, out, [[0, rows]])
    return out


def decode_by_both(tile, out, spans):
    """As `kernel.decode_tile`, and the reader of clients without a kernel must agree."""
    without, wide = out.copy(), np.pad(out, [(0, 0), (1, 20)])
    kernel.decode_tile(tile, out, spans)
    portable.decode_tile(tile, without, np.array(spans, np.int64).reshape(-1, 2))
    assert without.tobytes() == out.tobytes()
    kernel.decode_tile(tile, wide, spans, (1, 1 + out.shape[1]))
    assert wide.tobytes() == np.pad(out, [(0, 0), (1, 20)]).tobytes()


class Shelf:
    """Fields and their indexes in one file, as a node keeps them."""

    def __init__(self, file):
        self.file = file
        self.places = []

    def add(self, field, **options):
        index = kernel.build_index(field.message, field.packing, **options)
        offset = self.file.seek(0, 2)
        self.file.write(field.message + index)
        place = [self.file.fileno(), offset, len(field.message), len(index), kernel.seal(index)]
        self.places.append(place)
        return place

    def overwrite(self, offset, data):
        self.file.seek(offset)
        self.file.write(data)

    def extract(self, ranges, places=None):
        return kernel.extract(*np.array(places or self.places).T, ranges)

    def check(self, field, place, ranges):
        """Assert that the kernel gives ecCodes' bytes, and return the extraction."""
        extraction = self.extract(ranges, [place])
        expected = cut(field.values, ranges)
        assert extraction.status[0] == kernel.OK, field.packing
        values = decoded(extraction.tile, 1, len(expected))
        assert values.tobytes() == expected.tobytes(), field.packing
        return extraction
