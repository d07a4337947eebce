"""Where each layer of cubes goes when stripes are merged. Only their heads are needed."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from cubelake.kernel.layers import LAYER_ROWS, MOST_LAYERS, Words
from cubelake.kernel.sheets import MOST_ROWS, OPAQUE, ROW, SHEET, Records
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.slices import SLOT_POSITIONS, FieldList, expand
from cubelake.sealed.errors import NotWholeLayers
from cubelake.sealed.head import Head, pieces_in
from cubelake.sealed.write.planning import cube_shapes, stretches_of
from cubelake.sealed.write.tiles import TileTables, stored_tiles

MOST_FRAME_SHARE = 1 / 8  # of a body that can be merged, since its frames go to a scratch file
NO_FIELD = -1


class OldLayer(NamedTuple):
    stripe: int
    sheet: int
    number: int  # in that sheet
    first_row: int  # of the stripe
    rows: int


class Arrangement(NamedTuple):
    """The new stripe. A layer that is short is followed by rows without a field."""

    sheets: Records
    layers: list[list[OldLayer]]  # of each sheet, planes included
    stretches: Records
    rows: Records
    tile_tables: Words
    old: FieldList  # each field's old address, with its new row
    new_positions: Ints  # of the same fields


def depth_of(stored_head: Buffer) -> int:
    """Returns the most steps that one column has, or 0 if the stripe cannot be copied."""
    head = Head.decode(stored_head)
    frame_bytes = int(head.frame_notes["length"].sum())
    body_bytes = frame_bytes + int(head.chunk_lengths.sum(dtype=np.int64))
    if not head.sheets["tile_order"].all() or frame_bytes > MOST_FRAME_SHARE * body_bytes:
        return 0
    return int(np.bincount(head.stretches["column"], head.stretches["count"]).max())


def arrange(heads: Mapping[int, Head], members: Sequence[Ints], scale: int) -> Arrangement:
    """`members` are slices of the old stripes, one table for each slot of the new one."""
    addresses = _addresses(heads, members)
    sheets, layers, tables = list[tuple[int, ...]](), list[list[OldLayer]](), TileTables()
    fields, rows, first_row = [], [], 0
    for group in _by_sheet(heads, addresses):
        head = heads[group[0].stripe]
        like = head.sheets[group[0].sheet]
        count = LAYER_ROWS * (len(group) - 1) + group[-1].rows
        own_rows = np.zeros(count, ROW)
        for start, layer in zip(range(0, count, LAYER_ROWS), group, strict=True):
            old = slice(layer.first_row, layer.first_row + layer.rows)
            own_rows[start : start + layer.rows] = heads[layer.stripe].rows[old]
            new_rows = first_row + start + np.arange(layer.rows)
            stripe = np.full(layer.rows, layer.stripe)
            fields.append(np.vstack([stripe, addresses[layer.stripe][:, old], new_rows]))
        tiles, size = stored_tiles(head, like), sum(_bytes_of(heads, layer) for layer in group)
        span = range(first_row, first_row := first_row + count)
        shapes = list(cube_shapes(int(like["cells"]), tiles, tables.add(tiles), span, size, scale))
        if len(shapes) != 1 + like["planes"]:
            raise NotWholeLayers
        for plane in range(len(shapes)):
            layers.append([layer._replace(sheet=layer.sheet + plane) for layer in group])
        sheets += shapes
        rows.append(own_rows)
    table = np.array(sheets, SHEET)
    table["first_chunk"] = pieces_in(table).cumsum() - pieces_in(table)
    stripe, column, position, slot, row = np.hstack(fields)
    new_positions = slot * SLOT_POSITIONS + position % SLOT_POSITIONS
    return Arrangement(
        table,
        layers,
        stretches_of(table, column, new_positions, row),
        np.concatenate(rows),
        tables.joined(),
        FieldList(stripe, column, position, row),
        new_positions,
    )


def _addresses(heads: Mapping[int, Head], members: Sequence[Ints]) -> dict[int, Ints]:
    """For each old stripe: the column, the position and the new slot of each of its rows."""
    addresses = {n: np.full((3, len(head.rows)), NO_FIELD) for n, head in heads.items()}
    for slot, slices in enumerate(members):
        fields = expand(slices)
        head = heads[stripe := int(fields.volume[0])]
        stretches = head.stretches
        starts = stretches["column"] << 32 | stretches["position"]
        found = stretches[starts.searchsorted(fields.address_keys(), "right") - 1]
        along = fields.position - found["position"]
        if ((found["column"] != fields.column) | (along < 0) | (along >= found["count"])).any():
            raise NotWholeLayers
        rows = head.sheets["first_row"][found["sheet"]] + found["row"] + along
        addresses[stripe][:, rows] = fields.column, fields.position, np.full(len(rows), slot)
    return addresses


def _by_sheet(heads: Mapping[int, Head], addresses: dict[int, Ints]) -> Iterator[list[OldLayer]]:
    """The wanted layers. Those of one column and one grid share a sheet, in the order of time."""
    alike = defaultdict[tuple[int, int, int, bytes], list[tuple[int, int, OldLayer]]](list)
    for stripe, head in heads.items():
        for layer in _layers_of(stripe, head):
            columns, positions, slots = addresses[stripe][:, layer.first_row :][:, : layer.rows]
            if (slots == NO_FIELD).all():
                continue
            sheet = head.sheets[layer.sheet]
            if (slots == NO_FIELD).any() or not sheet["tile_order"]:
                raise NotWholeLayers
            tiles = stored_tiles(head, sheet)
            kind = int(columns[0]), int(sheet["cells"]), tiles.order, tiles.table.tobytes()
            alike[kind].append((int(slots[0]), int(positions[0]), layer))
    for kind in sorted(alike):
        layers, fields = list[OldLayer](), 0
        for _, _, layer in sorted(alike[kind]):
            if len(layers) == MOST_LAYERS or fields + layer.rows > MOST_ROWS:
                yield layers
                layers, fields = [], 0
            layers.append(layer)
            fields += layer.rows
        yield layers


def _layers_of(stripe: int, head: Head) -> Iterator[OldLayer]:
    for number in np.unique(head.stretches["sheet"]).tolist():
        first, count = head.sheets[["first_row", "rows"]][number].tolist()
        for layer, start in enumerate(range(first, first + count, LAYER_ROWS)):
            rows = head.rows[start : min(start + LAYER_ROWS, first + count)]
            is_cubes = head.sheets["tile_order"][number]
            held = np.count_nonzero(rows["kind"] != OPAQUE) if is_cubes else len(rows)
            yield OldLayer(stripe, number, layer, start, int(held))


def _bytes_of(heads: Mapping[int, Head], layer: OldLayer) -> int:
    """Its share of its sheet, which is near enough to choose the size of pieces."""
    head = heads[layer.stripe]
    sheet = head.sheets[layer.sheet]
    chunks = head.chunk_lengths[sheet["first_chunk"] :][: pieces_in(sheet)]
    return int(chunks.sum(dtype=np.int64)) * layer.rows // int(sheet["rows"])
