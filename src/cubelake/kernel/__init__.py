"""The native kernel: byte indexes, extraction and tiles. Every long call releases the GIL."""

try:
    from cubelake.kernel import _native
except ImportError:  # A client does without it: see `portable`.
    _native = None  # type: ignore[assignment]

from cubelake.kernel.extraction import (
    DAMAGED,
    OK,
    OPAQUE,
    Extracted,
    StoredFields,
    extract,
    read_in_turns,
)
from cubelake.kernel.index import build_index, seal
from cubelake.kernel.tiles import (
    compact_tile,
    decode_tile,
    doubles_of,
    float_tile,
    has_strips,
    join_tiles,
    readable_tile,
    side_by_side,
    values_of,
)
