"""The digests of what attempts brought while a site was silent, which outlast the fields.

That site compares its own fields with them when it returns.
"""

from collections.abc import Iterable

import msgspec
import numpy as np
import xxhash

from cubelake.model.field import Identity
from cubelake.model.moments import Moment
from cubelake.simulations.attempts import Attempt

ROW = np.dtype([("label", "<u8"), ("digest", "V16")])
MOST_KEPT = 100_000  # by one site
MOST_OF_AN_UPLOAD = 20_000  # so that its entry fits in the catalog's store


def label_of(variable: Identity, moment: Moment, attempt: Attempt) -> int:
    """Stands for one attempt's field at every site."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((variable, moment, attempt)))


def pack(labelled: Iterable[tuple[int, bytes]]) -> bytes:
    return np.array(list(labelled), ROW).tobytes()


def look_up(packed: bytes, labels: list[int]) -> dict[int, bytes]:
    """Returns the digests that are kept, by their places among the labels."""
    rows = np.frombuffer(packed, ROW)
    known = dict(rows[np.isin(rows["label"], np.array(labels, "<u8"))].tolist())
    return {at: known[label] for at, label in enumerate(labels) if label in known}


def keep(by_run: dict[str, bytes], name: str, packed: bytes) -> None:
    """Adds a run's digests. The run that has the most gives up its oldest to make room."""
    by_run[name] = by_run.get(name, b"") + packed
    while (excess := sum(map(len, by_run.values())) - MOST_KEPT * ROW.itemsize) > 0:
        _, largest = max((len(own), run) for run, own in by_run.items())
        if rest := by_run.pop(largest)[excess:]:
            by_run[largest] = rest
