"""Gives versions to the fields that were saved before format 5."""

from cubelake.catalog.records import CopiedFields
from cubelake.catalog.runs.versioning import name_steps
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.state.indexed import State


def migrate(state: State) -> None:
    """Nothing was kept of a copy's original, so every copy is untraced."""
    for stream in state.tables.streams.values():
        copies = [
            CopiedFields(step, variables, None)
            for variables, steps in ((None, stream.copied), *stream.mirrored)
            for step in sequences_in(steps).tolist()
        ]
        if stream.last:
            name_steps.present(state, stream, 0, copies, era=0)
