"""Whole fields and maps of cubes, a window of the grid at a time.

One field needs all the cubes of its layer, which are 32 times its size. So each window is decoded
where it lies, into **plain rows**: a field's bitmap for those cells, and its packed integers.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from cubelake.kernel import sheets
from cubelake.kernel.layers import ENCODER_BYTES, LAYER_ROWS, TILE_CELLS
from cubelake.kernel.sheets import DESTINATION, FATE, FIRST_FIELD, SLACK, WAITING
from cubelake.kernel.tiles import packed_tile, values_of
from cubelake.model.arrays import Buffer, Floats, Ints, aranges, changes, ramps
from cubelake.model.ranges import ranges_between, sizes_of
from cubelake.model.slices import COUNT, ROW, STRIDE, FieldList, expand, gather
from cubelake.sealed.head import WHOLE_GRID
from cubelake.sealed.notes import MessageOutline
from cubelake.sealed.read.fetching import Served, Task, until_served
from cubelake.sealed.read.volume import Sealed

WINDOW_TILES = 4096  # 8 MB of a 16-bit layer, which a hard disk reads through in a second or so
LARGE_AREA_TILES = 1024
LARGE_LAYER_BYTES = 4 << 20  # Smaller ones are gathered whole, many together.
GATHERED_BYTES = 64 << 20  # of those, at a time

Window = tuple[int, int]  # its first cell, and the next window's
PlainRow = Sequence[tuple[Window, Buffer]]  # all of a field's, in order


class Layer(NamedTuple):
    volume: int
    sheet: int
    first_field: int  # in the volume's table


class Portion(NamedTuple):
    """Fields that are restored together. With a layer they all lie in it, and it is large."""

    slices: Ints
    layer: Layer | None = None
    steps: tuple[int, ...] = ()  # of that layer, ascending


def portions(volumes: Mapping[int, Sealed], slices: Ints) -> Iterator[Portion]:
    """However the fields are spread, the cubes that one portion gathers are few."""
    parts = sheets.locate(volumes, slices)
    if (is_other := parts[:, FATE] != WAITING).any():
        yield Portion(parts[is_other, :FATE])
    parts = parts[~is_other]
    if not len(parts):
        return
    first, stride = parts[:, [FIRST_FIELD, STRIDE]].repeat(parts[:, COUNT], axis=0).T
    numbers, fields = first + stride * ramps(parts[:, COUNT]), expand(parts)
    order = np.lexsort([numbers, fields.volume])
    numbers, fields = numbers[order], fields[order]
    each = pairwise([*changes(fields.volume).tolist(), len(numbers)])
    facts = [_layers_of(volumes[int(fields.volume[a])], numbers[a:b]) for a, b in each]
    sheet, first_field, size = np.hstack(facts)
    starts = changes(fields.volume, first_field)
    counts, is_large = np.diff(starts, append=len(numbers)), size[starts] >= LARGE_LAYER_BYTES
    turns = (size[starts] * ~is_large).cumsum() // GATHERED_BYTES
    for turn in np.unique(turns[~is_large]):
        own = ~is_large & (turns == turn)
        yield Portion(gather(fields[aranges(starts[own], counts[own])]))
    for at, count in zip(starts[is_large], counts[is_large], strict=True):
        layer = Layer(int(fields.volume[at]), int(sheet[at]), int(first_field[at]))
        steps = np.unique(numbers[at : at + count] - layer.first_field)
        yield Portion(gather(fields[at : at + count]), layer, tuple(steps.tolist()))


def _layers_of(volume: Sealed, numbers: Ints) -> Ints:
    """For each field its sheet, its layer's first field, and about that layer's bytes of cubes."""
    first_rows = volume.head.sheets["first_row"]  # A sheet's planes follow it, with the same rows.
    sheet = first_rows.searchsorted(first_rows[first_rows.searchsorted(numbers, "right") - 1])
    own = volume.head.sheets[sheet]
    first_field = numbers - (numbers - own["first_row"]) % LAYER_ROWS
    bits = volume.head.rows["bits"][numbers].clip(8) * np.minimum(own["rows"], LAYER_ROWS)
    return np.array([sheet, first_field, own["cells"] * bits // 8 * (own["tile_order"] > 0)])


def windows_of(volume: Sealed, layer: Layer, cuts: Sequence[int]) -> list[list[Window]]:
    """Those between each two places on the grid, such as where a stripe's shards start."""
    sheet = volume.head.sheets[layer.sheet]
    cells, tiles = int(sheet["cells"]), int(sheet["slots"]) // TILE_CELLS
    each = int(sheet["piece_cells"]) // TILE_CELLS

    def cell_at(tile: int) -> int:
        return sheets.belt_of(volume, layer.sheet, tile)[0] if tile < tiles else cells

    firsts = [min(tiles, -(-cut * tiles // (WHOLE_GRID * each)) * each) for cut in (0, *cuts)]
    return [
        list(pairwise(sorted(set(map(cell_at, [*range(start, stop, WINDOW_TILES), stop])))))
        for start, stop in pairwise([*firsts, tiles])
    ]


def is_large_area(cells: int, ranges: int) -> bool:
    """Whether one step of these cells needs so many cubes that it is cut in windows."""
    return cells + TILE_CELLS * ranges > LARGE_AREA_TILES * TILE_CELLS


def in_windows(ranges: Ints) -> list[Ints]:
    """Parts that lie in about as many tiles as a window has. Each range counts for one more."""
    cells = np.append(0, sizes_of(ranges).cumsum())
    tiles = cells / TILE_CELLS + np.arange(len(cells))
    even = np.linspace(0, tiles[-1], -int(-tiles[-1] // WINDOW_TILES) + 1)
    edges = np.interp(even, tiles, cells).round().astype(int).tolist()
    return [ranges_between(ranges, start, stop) for start, stop in pairwise(edges)]


def decode_window(
    volume: Sealed, layer: Layer, window: Window, served: Served
) -> Task[dict[int, Buffer]]:
    """The plain rows of all the layer's steps, which cost little more than one. Empty if lost."""
    fields, cells = _fields_of(volume, layer), window[1] - window[0]
    rows = volume.head.rows[layer.first_field + fields.row]
    mask_bytes = -(-cells // 8) * rows["has_bitmap"].astype(np.int64)
    sizes = mask_bytes + -(-cells * rows["bits"].astype(np.int64) // 8)
    rooms = [np.empty(size + SLACK, np.uint8) for size in sizes.tolist()]
    addresses, to = (
        np.array([room.ctypes.data for room in rooms]),
        np.zeros(LAYER_ROWS, DESTINATION),
    )
    for name, offset in [("bitmap", 0), ("data", mask_bytes), ("limit", sizes)]:
        to[name][fields.row] = addresses + offset
    yield from until_served(
        lambda left, patches: sheets.restore(
            {layer.volume: volume}, left, patches, to, window, plain=True
        ),
        gather(fields),
        served,
    )
    if len(served.damaged) or len(served.absent):
        return {}
    plain: dict[int, Buffer] = {}
    used = (mask_bytes + to["bits"][fields.row] // 8).tolist()
    for step, room, size in zip(fields.row.tolist(), rooms, used, strict=True):
        room[size : size + SLACK] = 0
        plain[step] = room.data if size + SLACK == len(room) else room[: size + SLACK].tobytes()
    return plain


def _fields_of(volume: Sealed, layer: Layer) -> FieldList:
    """Each one's row is its step."""
    stretches, sheet = volume.head.stretches, volume.head.sheets[layer.sheet]
    is_own = stretches["sheet"] == layer.sheet
    slices = volume.slices(layer.volume)[is_own]
    slices[:, ROW] = stretches["row"][is_own]
    fields = expand(slices)
    fields.row += sheet["first_row"] - layer.first_field
    return fields[(fields.row >= 0) & (fields.row < LAYER_ROWS)]


def recode(row: np.void, plain: PlainRow, outline: MessageOutline, message: memoryview) -> None:
    """Puts in a message's bitmap and its coded values. What fails is left to its digest."""
    encoder, to = np.zeros(ENCODER_BYTES, np.uint8), np.zeros(1, DESTINATION)
    to["data"], to["encoder"] = (
        sheets.address_of(message) + outline.data_offset,
        encoder.ctypes.data,
    )
    to["limit"] = to["data"] + outline.data_bytes
    whole, carried = np.frombuffer(message, np.uint8), np.zeros(0, np.uint8)
    bitmap = whole[outline.bitmap_offset :][: outline.bitmap_bytes]
    for number, ((start, stop), data) in enumerate(plain, 1):
        count = stop - start
        if row["has_bitmap"]:
            present = np.unpackbits(np.frombuffer(data, np.uint8, -(-count // 8)), count=count)
            data, count = data[-(-count // 8) :], int(np.count_nonzero(present))
            present = np.concatenate([carried, present])
            present, carried = np.split(present, [len(present) // 8 * 8])
            bitmap[start // 8 : stop // 8] = np.packbits(present)
        if not sheets.recode_plain(row, data, count, to, last=number == len(plain)):
            return


def values_in(row: np.void, plain: PlainRow) -> Floats:
    """A field's values. Each window is as a tile would carry it, but for the row's header."""
    fields = ("bits", "has_bitmap", "binary_scale", "decimal_scale", "reference")
    packing = [row[name].item() for name in fields]
    tiles = [packed_tile(stop - start, data[:-SLACK], *packing) for (start, stop), data in plain]
    return np.concatenate([values_of(tile)[0] for tile in tiles])
