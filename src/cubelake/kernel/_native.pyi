"""The C module. It trusts the sizes and offsets that this package has checked."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Buffer

def build_index(
    message: Buffer,
    kind: int,
    bits: int,
    ccsds_flags: int,
    ccsds_block_size: int,
    ccsds_rsi: int,
    cells: int,
    count: int,
    reference: float,
    binary_scale: int,
    decimal_scale: int,
    spacing: int,
    data_offset: int,
    data_length: int,
    bitmap_offset: int,
    /,
) -> bytes: ...
def has_coder(instruction_set: str, /) -> bool: ...
def encode_cube(cube: bytes, shape: tuple[int, int, int], instruction_set: str, /) -> bytes: ...
def decode_cube(
    coded: bytes, shape: tuple[int, int, int], cells_needed: int, instruction_set: str, /
) -> bytes: ...
def decode_narrow_cube(
    coded: bytes, shape: tuple[int, int, int], cells_needed: int, /
) -> bytes | None: ...
def encode_ccsds(values: bytes, options: tuple[int, int, int, int], at_a_time: int, /) -> bytes: ...
def tls_session(pointers: bytes, /) -> bytearray: ...
def tls_encrypt(session: bytearray, plain: Buffer, /) -> bytes: ...
def tls_decrypt(session: bytearray, records: Buffer, room: memoryview, /) -> tuple[int, bool]: ...
def tls_receive(
    session: bytearray, fd: int, room: memoryview, seconds: float, /
) -> tuple[int, bool]: ...
def tls_send(
    session: bytearray, fd: int, parts: tuple[Buffer, ...], seconds: float, /
) -> tuple[int, bytes]: ...
def seal(index: Buffer, /) -> int: ...
def extract(
    fds: NDArray[np.int32],
    offsets: NDArray[np.int64],
    message_lengths: NDArray[np.int64],
    index_lengths: NDArray[np.int64],
    seals: NDArray[np.uint32],
    status: NDArray[np.uint8] | bytearray,
    ranges: NDArray[np.int64] | bytes,
    cells: int,
    words: bool,
    in_turns: bool,
    /,
) -> tuple[bytes, int, int, float]: ...
def series_tile(floats: Buffer, /) -> bytes: ...
def decode_tile(
    tile: Buffer,
    out: NDArray[np.float64],
    rows: int,
    width: int,
    start: int,
    stop: int,
    spans: NDArray[np.int64],
    /,
) -> None: ...
def term_sums(
    values: NDArray[np.float64],
    width: int,
    rows: NDArray[np.int64],
    factors: NDArray[np.float64],
    side: float,
    limit: float,
    bounds: NDArray[np.int64],
    rounded: bool,
    out: NDArray[np.float64],
    /,
) -> bool: ...
def group_sums(
    values: NDArray[np.float64],
    width: int,
    bounds: NDArray[np.int64],
    squares: bool,
    out: NDArray[np.float64],
    /,
) -> bool: ...
def region_sums(
    values: NDArray[np.float64],
    width: int,
    columns: NDArray[np.int32],
    weights: NDArray[np.float64],
    bounds: NDArray[np.int64],
    scratch: NDArray[np.float64],
    totals: NDArray[np.float64],
    areas: NDArray[np.float64],
    hard: NDArray[np.bool_],
    /,
) -> None: ...

_Take = Callable[[int], memoryview]
_Outcome = tuple[memoryview | None, bytes, bytes, bytes, int]
_Volumes = Mapping[int, object]

def read_headers(*fields_status_and_headers: NDArray[Any]) -> None: ...
def new_workspace() -> object: ...
def write_fields(*arguments: object) -> memoryview | None: ...
def write_plane(*arguments: NDArray[np.uint32] | bytes | int | _Take) -> memoryview: ...
def read_layer(*arguments: object) -> None: ...
def sum_layer(*arguments: object) -> None: ...
def encode_layer(*arguments: object) -> memoryview: ...
def write_cube_chunks(*arguments: object) -> None: ...
def find_cubes(*arguments: object) -> bool: ...
def copy_cubes(*arguments: object) -> bool: ...
def block_checksums(data: object, block: int, /) -> bytes: ...
def toggle_groups(
    bits: memoryview,
    values: NDArray[np.float64],
    groups: NDArray[np.int64],
    reference: float,
    decimal: float,
    binary: float,
    least: int,
    order: int,
    /,
) -> bool: ...
def open_volume(
    fd: int,
    seed: int,
    span: tuple[int, int, int, int, int, int],
    stretches: NDArray[np.void],
    sheets: NDArray[np.void],
    rows: NDArray[np.void],
    tile_tables: NDArray[np.uint32],
    chunk_table: tuple[object, ...],
    /,
) -> object: ...
def pack_sections(*arguments: object) -> bytes: ...
def unpack_lengths(*arguments: object) -> None: ...
def join_tiles(
    tiles: tuple[tuple[Buffer, bytes], ...], most_bytes: int, /
) -> tuple[bytes, bytes, bytes] | None: ...
def slices_of_extents(takers: tuple[tuple[bytes, int, int], ...], /) -> bytearray: ...
def weigh_slices(*slices_volumes_and_facts: NDArray[Any]) -> float: ...
def move_slices(*slices_volumes_and_facts: NDArray[Any]) -> bytearray: ...
def count_fields(slices: NDArray[np.int64], /) -> dict[int, int]: ...
def deal_slices(
    slices: NDArray[np.int64], places: dict[int, int], shares: int, numbers: dict[int, int], /
) -> list[bytearray]: ...
def locate(volumes: _Volumes, slices: NDArray[np.int64], plane: int, /) -> _Outcome: ...
def sealed_tile(
    volumes: _Volumes,
    slices: NDArray[np.int64],
    patches: NDArray[np.int64],
    ranges: NDArray[np.int64],
    how: tuple[int, bool, int, bool],
    take: _Take,
    /,
) -> _Outcome: ...
def cut_disks(
    disks: tuple[tuple[_Volumes, bytes], ...],
    ranges: bytes,
    skipped_shards: int,
    spares_cache: bool,
    in_turns: bool,
    as_series: bool,
    take: _Take,
    /,
) -> tuple[Any, ...]: ...
def read_shards(handles: tuple[object, ...], ranges: bytes, out: memoryview, /) -> bool: ...
def close_file(fd: int, /) -> None: ...
def close_files_elsewhere() -> None: ...
def sealed_sums(
    volumes: _Volumes,
    slices: NDArray[np.int64],
    patches: NDArray[np.int64],
    segments: NDArray[np.void],
    regions: int,
    plane: int,
    take: _Take,
    /,
) -> _Outcome: ...
def restore(
    volumes: _Volumes,
    slices: NDArray[np.int64],
    patches: NDArray[np.int64],
    destinations: NDArray[np.void],
    start: int,
    stop: int,
    plain: bool,
    /,
) -> _Outcome: ...
def read_in_turns(take_turn: Callable[[int, int], object], shows_cache: bool, /) -> None: ...
def recode_plain(
    row: bytes, plain: Buffer, count: int, last: bool, destination: NDArray[np.void], /
) -> bool: ...
def belt_of(volume: object, sheet: int, tile: int, /) -> tuple[int, int]: ...
def count_lost_pages() -> int: ...
def count_direct_reads() -> tuple[int, int]: ...
def read_ranges(ranges: NDArray[np.int64], out: memoryview, ahead: int, /) -> bool: ...
