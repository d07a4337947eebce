"""Finds rows that an answer needs, though their site skipped them for a nearer copy. No I/O."""

from collections.abc import Mapping

import msgspec
import numpy as np

from cubelake.gateway.coordinator.site_stream import SiteStream
from cubelake.model.slices import rows_of
from cubelake.protocol.answer import Omission
from cubelake.runs.orders import code_of


def wrongly_skipped(
    streams: Mapping[str, SiteStream], omitted: list[Omission]
) -> dict[str, set[int]]:
    """Returns the codes of their variables, by site."""
    left_out, found = {(one.site, one.series): one.rows for one in omitted}, dict[str, set[int]]()
    for site, stream in streams.items():
        for place, (_, skipped) in stream.opened.copied.items():
            if not _covers(left_out.get((site, place), b""), skipped):
                series = stream.site_result.series[place]
                key = series.variable.key | (series.own_keys or {})
                stored = msgspec.structs.replace(series.variable, key=key)
                found.setdefault(site, set()).add(code_of(stored))
    return found


def _covers(rows: bytes | None, spans: bytes | None) -> bool:
    """None stands for a whole series."""
    if rows is None or spans is None or not spans:
        return rows is None or spans == b""
    return bool(np.isin(rows_of(spans), np.frombuffer(rows, "<i8")).all())
