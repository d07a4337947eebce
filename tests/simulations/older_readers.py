"""How the earlier releases read their own catalogs, to compare with what a migrated one gives."""

import numpy as np

from cubelake.catalog.runs.changes import Alterations, Numbers, all_variables
from cubelake.catalog.runs.whole_log import WholeLog
from cubelake.catalog.state.hiding_codes import sequences_in


def read_hidings_as_format_3(monkeypatch):
    present = Alterations._history

    def history(self, stream, step, entry):
        return [one for one in present(self, stream, step, 0) if entry in (0, one.hiding.entry)]

    monkeypatch.setattr(Alterations, "_history", history)


def read_copies_as_format_4(monkeypatch):
    """It applies only to a site that is still in that format, or an earlier one."""
    present = WholeLog._copies_in

    def copies_in(self, stream, steps, numbers):
        if self._state.tables.format >= 5:
            yield from present(self, stream, steps, numbers)
            return
        self.last_untraced = int(numbers[-1])
        for alike in stream.alike(all_variables(stream)):
            mirrored = (r for among, r in stream.mirrored if among is None or alike[0] in among)
            own = stream.steps_of(alike[0], steps)
            if len(own := own[np.isin(own, sequences_in(sum(mirrored, stream.copied)))]):
                yield Numbers(alike), None, own, 0 * own

    monkeypatch.setattr(WholeLog, "_copies_in", copies_in)
