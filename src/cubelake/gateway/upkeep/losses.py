"""What repair has found to be beyond repair."""

from collections.abc import Sequence

from cubelake.catalog.view import View
from cubelake.protocol.status import Losses

MOST_NAMED = 100


class LossRecord:
    def __init__(self) -> None:
        self._found: dict[int, tuple[int, int]] = {}  # faulty copies and lost fields, by volume
        self._sealed: dict[int, tuple[int, int]] = {}  # its stripe and lost fields, by volume
        self.crowded: set[int] = set()  # volumes that lack a copy outside one failure domain

    def note(self, volume: int, lacking: Sequence[int | None], *, all_asked: bool) -> None:
        """`lacking`: the fields that each holder still lacks, having tried all the others.

        It is None for one that did not answer. What the best of them lacks, they all lack.
        """
        counts = [count for count in lacking if count is not None]
        certain = all_asked and len(counts) == len(lacking)
        before = self._found.pop(volume, (0, 0))[1]
        least = min(counts, default=before)
        if faulty := sum(count != 0 for count in lacking):
            self._found[volume] = faulty, least if certain else min(least, before)

    def note_faulty(self, stripe: int, shards: int) -> None:
        self._found.pop(stripe, None)
        if shards:
            self._found[stripe] = shards, 0

    def note_lost(self, volume: int, stripe: int, fields: int) -> None:
        """It holds for as long as the volume is in that stripe."""
        self._sealed.pop(volume, None)
        if fields:
            self._sealed[volume] = stripe, fields

    def clear(self) -> None:
        self._found.clear()
        self._sealed.clear()
        self.crowded.clear()

    def volumes(self, view: View) -> dict[int, int]:
        """Returns the volumes that have lost fields, each with how many."""
        return {number: lost for number, (_, lost) in self._current(view).items() if lost}

    def _current(self, view: View) -> dict[int, tuple[int, int]]:
        volumes = view.volumes
        self._found = {
            n: own for n, own in self._found.items() if n in volumes and volumes[n].disks
        }
        self._sealed = {
            n: own
            for n, own in self._sealed.items()
            if n in volumes and volumes[n].sealed_in == own[0]
        }
        return {number: (0, lost) for number, (_, lost) in self._sealed.items()} | self._found

    def summary(self, view: View) -> Losses:
        volumes, found = view.volumes, self._current(view)
        streams = {span[0] for n, (_, lost) in found.items() if lost for span in volumes[n].spans}
        return Losses(
            faulty_copies=sum(faulty for faulty, _ in found.values()) + len(self.crowded),
            fields=sum(lost for _, lost in found.values()),
            streams=sorted({own.source for own in map(view.stream, streams) if own})[:MOST_NAMED],
        )
