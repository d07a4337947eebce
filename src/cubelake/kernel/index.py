"""The byte index of one field, which lets a node read and verify only the pieces it needs."""

from msgspec.structs import replace

from cubelake.errors import BadGrib
from cubelake.kernel import _native
from cubelake.model.arrays import Buffer
from cubelake.model.field import Packing

_KINDS = {"other": 0, "simple": 1, "ccsds": 2, "floats": 3, "doubles": 4}
_OPAQUE = Packing("other", 0)
_SPACINGS = (256, 512, 1024)
_SMALLEST_PIECE = 250  # bytes on average; below this a mark costs more than 4% of its piece


def build_index(message: Buffer, packing: Packing, *, spacing: int | None = None) -> bytes:
    """Index a message. `spacing` overrides the number of values from one mark to the next.

    Raises BadGrib if the data are short or corrupt. A packing that the kernel cannot
    decode exactly gets an index that only says so.
    """
    if packing.kind != "other":
        _check_sections(packing, memoryview(message).nbytes)
    if packing.kind == "doubles":  # Each is two words.
        packing = replace(packing, cells=2 * packing.cells, count=2 * packing.count, bits=32)
    if not _fits_header(packing):
        packing = _OPAQUE
    try:
        return _native.build_index(
            message,
            _KINDS[packing.kind],
            packing.bits,
            packing.ccsds_flags,
            packing.ccsds_block_size,
            packing.ccsds_rsi,
            packing.cells,
            packing.count,
            packing.reference,
            packing.binary_scale,
            packing.decimal_scale,
            spacing or _spacing_for(packing),
            packing.data_offset,
            packing.data_length,
            max(packing.bitmap_offset, 0),
        )
    except ValueError as error:
        raise BadGrib(str(error)) from error


def seal(index: Buffer) -> int:
    """The 32 bits to keep apart from a field, so that no other field's bytes pass for it."""
    return _native.seal(index)


def _check_sections(packing: Packing, message_length: int) -> None:
    if min(packing.cells, packing.count, packing.bits, packing.data_length) < 0:
        raise BadGrib("the data section has a negative size")
    if not 0 <= packing.data_offset <= message_length - packing.data_length:
        raise BadGrib("the data section runs past the end of the message")
    if packing.bitmap_offset < 0:
        if packing.bits and packing.count != packing.cells:
            raise BadGrib(f"{packing.count} packed values for {packing.cells} cells and no bitmap")
    elif not 0 < packing.bitmap_offset <= message_length - (packing.cells + 7) // 8:
        raise BadGrib(f"the bitmap is too short for {packing.cells} cells")
    if packing.kind != "ccsds" and packing.count * packing.bits > 8 * packing.data_length:
        raise BadGrib(
            f"the data are cut short: {packing.data_length} bytes "
            f"for {packing.count} values of {packing.bits} bits"
        )


def _fits_header(packing: Packing) -> bool:
    return (
        packing.kind != "other"
        and max(packing.cells, packing.count) < 2**32
        and packing.bits <= 32
        and max(abs(packing.binary_scale), abs(packing.decimal_scale)) < 2**15
        and 0 <= packing.ccsds_flags < 2**8
        and 0 <= packing.ccsds_block_size < 2**16
        and 0 <= packing.ccsds_rsi < 2**16
    )


def _spacing_for(packing: Packing) -> int:
    for spacing in _SPACINGS:
        if spacing * packing.data_length >= _SMALLEST_PIECE * packing.count:
            break
    return spacing
