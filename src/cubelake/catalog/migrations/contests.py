"""How a site in format 5 took the verdicts on fields whose keys a higher attempt had claimed."""

import msgspec
import numpy as np
import xxhash

from cubelake.catalog.migrations import findings, half_steps
from cubelake.catalog.migrations.findings import Contest
from cubelake.catalog.records import Learn
from cubelake.catalog.runs import hiding, overtaking
from cubelake.catalog.state.indexed import State
from cubelake.model.field import Identity
from cubelake.model.moments import Moment
from cubelake.runs.attempts import Attempt, Claims
from cubelake.runs.record import RunRecord

_LABELLED = np.dtype([("label", "<u8"), ("digest", "V16")])
_MOST_KEPT = 100_000 * _LABELLED.itemsize  # bytes


def contested(
    state: State, before: RunRecord, news: RunRecord, unheard: dict[str, Claims]
) -> list[Contest]:
    each = (findings.contests(state, before, news, site, unheard[site]) for site in sorted(unheard))
    return [one for own in each for one in own]


def note_uncompared(state: State, judged: list[Contest], told: Learn) -> None:
    for one in judged if told.uncompared else ():
        left = hiding.readable_among(state, overtaking.apart_from(one.fields, told.same))
        half_steps.note_uncompared(state, one.attempt, left)


def keep_digests(by_run: dict[str, bytes], name: str, packed: bytes) -> None:
    """Adds a run's digests. The run that has the most gives up its oldest to make room."""
    by_run[name] = by_run.get(name, b"") + packed
    while (excess := sum(map(len, by_run.values())) - _MOST_KEPT) > 0:
        _, largest = max((len(own), run) for run, own in by_run.items())
        if rest := by_run.pop(largest)[excess:]:
            by_run[largest] = rest


def digests_brought(
    kept: bytes, attempt: Attempt, keys: list[tuple[Identity, Moment]]
) -> dict[int, bytes]:
    """Returns the attempt's digests among a run's kept ones, by their places among the keys."""
    labels = [xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((*key, attempt))) for key in keys]
    rows = np.frombuffer(kept, _LABELLED)
    known = dict(rows[np.isin(rows["label"], np.array(labels, "<u8"))].tolist())
    return {at: known[label] for at, label in enumerate(labels) if label in known}
