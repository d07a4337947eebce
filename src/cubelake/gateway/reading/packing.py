"""A result's series, encoded once. One place after another is asked of the same thousands."""

import msgspec
from cachetools import LRUCache
from msgspec.structs import astuple

from cubelake.model.calendars import CALENDAR_KEY, GREGORIAN
from cubelake.model.field import CELL_METHODS, Variable
from cubelake.protocol.answer import PackedResult, SeriesRows, SiteResult, decode_series

KEPT_BYTES = 4 << 20  # encoded; a tenth of what they take in memory
LEAST_BYTES = 256  # that each counts for


class _Series(list[SeriesRows]):
    """Shared between requests, and so never changed."""

    packed: bytes


_kept = LRUCache[bytes, _Series](KEPT_BYTES, lambda series: LEAST_BYTES + len(series.packed))


def keep_packed(series: list[SeriesRows], packed: bytes = b"") -> list[SeriesRows]:
    kept = _Series(series)
    kept.packed = packed or msgspec.msgpack.encode(series)
    if len(kept.packed) < KEPT_BYTES // 2:
        _kept[kept.packed] = kept
    return kept


def pack(result: SiteResult) -> PackedResult:
    site, series, *rest = astuple(result)
    packed = series.packed if isinstance(series, _Series) else msgspec.msgpack.encode(series)
    return PackedResult(site, msgspec.Raw(packed), *rest)


def newer_variable_in(results: list[SiteResult]) -> Variable | None:
    """One with a calendar or with CF's names. Series are decoded only if they may have one."""
    marks = CALENDAR_KEY.encode(), CELL_METHODS.encode()
    packed = (one if isinstance(one, PackedResult) else pack(one) for one in results)
    having = (unpack(one) for one in packed if any(map(bytes(one.series).__contains__, marks)))
    variables = (series.variable for one in having for series in one.series)
    newer = (own for own in variables if own.calendar != GREGORIAN or own.cell_methods is not None)
    return next(newer, None)


def unpack(result: PackedResult) -> SiteResult:
    return result.unpacked(lambda raw: _kept.get(raw) or keep_packed(decode_series(raw), raw))
