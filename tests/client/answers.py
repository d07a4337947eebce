"""Builds the frames of an answer by hand, as a gateway would send them."""

import io

import numpy as np

from cubelake.client.inputs.requests import encode_query
from cubelake.client.read.assembly import assemble
from cubelake.kernel import float_tile
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.protocol.answer import Cells, End, SeriesRows, SiteResult, Values, frame_head

DAY = 86400
NAMES = {"167": ("2t", "K"), "130": ("t", "K"), "228": ("tp", "m")}


def variable(param="167", axes=("date", "time"), step_type="instant", **keys):
    name, units = NAMES[param]
    key = {"param": param, "gridspec": "h4"} | keys
    return Variable(key, axes, name, f"long {name}", units, "", step_type)


def days(*numbers, start="1990-01-01"):
    base = np.datetime64(start, "s").astype(np.int64) + DAY * np.array(numbers, np.int64)
    return Moments(base, np.zeros_like(base))


def cells(latitude, longitude, order=None):
    columns = np.arange(len(latitude)), np.array(latitude, float), np.array(longitude, float)
    order = None if order is None else np.array(order).tobytes()
    return Cells(len(latitude), *(column.tobytes() for column in columns), order)


TWO_CELLS = cells([10, 20], [30, 40])


def site_frames(site, held, grids=None):
    """A SiteResult, then a frame for each (variable, moments, values) of `held`, last first."""
    site_result, frames = SiteResult(site, cells=grids or {"h4": TWO_CELLS}), []
    for own, moments, values in held:
        grid = own.key["gridspec"]
        row = site_result.rows.get(grid, 0)
        site_result.series.append(SeriesRows(own, "stream", len(site_result.timelines), 0, 0, row))
        site_result.timelines.append(moments.pack())
        site_result.rows[grid] = row + len(moments)
        tile = float_tile(np.array(values, float))
        spans = np.array([row, len(moments)]).tobytes()
        frames.insert(0, frame_head(Values(site, grid, spans), len(tile)) + tile)
    return [frame_head(site_result), *frames]


def read(frames, end, feature=None, **options):
    result = assemble(io.BytesIO(b"".join([*frames, frame_head(end)])), **options)
    result.query = encode_query({}, False, feature)
    return result


def result_of(held, grids=None, missing=(), feature=None, **options):
    frames = site_frames("orca", held, grids)
    return read(frames, End(["orca"], list(missing)), feature, **options)
