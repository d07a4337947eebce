"""What the client makes of a file, without a lake."""

from pathlib import Path
from typing import NamedTuple

import eccodes
import numpy as np

from cubelake import grib
from cubelake.client.cf.fields import Reader


class Read(NamedTuple):
    fields: list
    skipped: list

    def keys(self, *names):
        keys = (own.variable.key_at(own.base, own.lead) for own in map(grib.describe, self.fields))
        return [tuple(map(key.get, names)) for key in keys]

    def first_cells(self):
        return [first_cell(field) for field in self.fields]


def read(source, **overrides):
    reader = Reader({"model": "toy"} | overrides)
    fields = list(reader.fields(Path(source) if isinstance(source, str) else source))
    return Read(fields, reader.skipped)


def first_cell(field):
    handle = eccodes.codes_new_from_message(field)
    eccodes.codes_set(handle, "missingValue", np.nan)
    value = eccodes.codes_get_values(handle)[0]
    eccodes.codes_release(handle)
    return value
