"""How coarsely stored fields are packed, which is how far a running total may seem to fall."""

import numpy as np

from cubelake.grib.messages.sections import only_field
from cubelake.grib.values.packing import read_scaling
from cubelake.kernel import OK, sheets
from cubelake.model.arrays import Buffer, Floats, Ints, aranges
from cubelake.model.slices import COUNT, ROW, VOLUME, picked, rows_of
from cubelake.node.calls import Read
from cubelake.node.reads.reading import Reading
from cubelake.node.shards.reading import Steps
from cubelake.node.shards.store import ShardStore
from cubelake.node.shards.summing import packings_of
from cubelake.node.storage.disk import Disk

_IEEE = b"\0\4"  # GRIB2's template for floats, which have no scale
_EMPTY_DATA = {1: 12, 2: 5}  # by edition, the bytes of a data section without values


def packing_steps(disk: Disk, call: Read, slices: Ints) -> Steps[Floats]:
    """For each row in order, the distance between two values that its field can hold.

    It is NaN for a field that cannot be read here.
    """
    rows = aranges(slices[:, ROW], slices[:, COUNT])
    steps = np.full(len(rows), np.nan)
    shards = ShardStore(disk).open_all(set(slices[:, VOLUME].tolist())) if call.holders else {}
    is_sealed = np.isin(slices[:, VOLUME], list(shards))
    if shards:
        volumes = {stripe: shard.sealed for stripe, shard in shards.items()}
        own, packings = packings_of(volumes, slices[is_sealed], plane=0)
        steps[rows.searchsorted(own)] = _steps_of(packings)
    for found in Reading(disk, call).find(slices[~is_sealed]):
        headers, status = sheets.read_headers(found.stored())
        steps[rows.searchsorted(found.fields.row)] = np.where(
            status == OK, _steps_of(headers), np.nan
        )
    # Only the message tells of another packing. Such fields are decoded one by one anyway.
    for row in rows[np.isnan(steps)]:
        whole = Read("messages", picked(slices, np.array([row])).tobytes(), holders=call.holders)
        reply = yield from Reading(disk, whole).steps()
        for tile in reply.value.tiles:
            steps[rows.searchsorted(rows_of(tile.spans))] = _step_in(b"".join(reply.buffers))
    return steps


def _steps_of(packings: sheets.Records) -> Floats:
    with np.errstate(all="ignore"):
        steps = 2.0 ** packings["binary_scale"] * 0.1 ** packings["decimal_scale"].astype(float)
    steps = np.where((packings["bits"] > 0) & (packings["kind"] < sheets.FLOATS), steps, 0.0)
    return np.where(packings["kind"] == sheets.OPAQUE, np.nan, steps)


def _step_in(message: Buffer) -> float:
    field = only_field(message)
    if field.edition == 2 and field.representation[9:11] == _IEEE:
        return 0.0
    _, binary_scale, decimal_scale = read_scaling(field)
    is_constant = len(field.data) <= _EMPTY_DATA[field.edition]
    return 0.0 if is_constant else float(np.ldexp(np.power(0.1, decimal_scale), binary_scale))
