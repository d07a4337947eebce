"""A correction does not expire until every site has said how long it kept the old fields.

Those may have been extended after the correction asked for their expiries, and a cut may keep that
news away for any time. See gateway/runs/correction_expiry.py.
"""

import numpy as np

from cubelake.catalog.runs.field_states import steps_in
from cubelake.catalog.runs.hiding import by_stream
from cubelake.catalog.runs.step_expiry import share_expiries
from cubelake.catalog.state.indexed import State

RESPITE = 30.0  # seconds for which a step that is due is kept, again and again


def keep_due_steps(state: State, now: float) -> None:
    fields = (one for own in state.tables.corrections.values() for one in own.fields)
    for stream, own in by_stream(state, fields):
        if stream.next_expiry <= now:
            steps = stream.unfreed(None, steps_in(own))
            are_due = np.take(stream.expiry_array(), steps - stream.first_kept) <= now
            stream.lengthen(steps[are_due], now + RESPITE)
            state.note_change(stream)
            share_expiries(state, [(stream, steps[are_due])])
