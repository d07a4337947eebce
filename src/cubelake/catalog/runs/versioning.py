"""Gives each saved field its version: that of its original, or else its own place in the log."""

from collections.abc import Iterable
from sys import intern

import numpy as np

from cubelake.catalog.records import CopiedFields
from cubelake.catalog.runs.numbering import numbers_of
from cubelake.catalog.state.hiding_codes import Variables
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.stream import Stream
from cubelake.runs.versions import Origin, Version


@revised
def name_steps(
    state: State, stream: Stream, after: int, copies: Iterable[CopiedFields], era: int
) -> None:
    """Names the steps after that sequence. They must be in their simulation's log already."""
    steps = np.arange(after + 1, stream.last + 1)
    logged = numbers_of(state.tables.simulations[stream.source], stream.name, steps)
    numbers = dict(zip(steps.tolist(), logged.tolist(), strict=True))
    own = Origin(state.tables.site, intern(stream.source), era)
    untraced = own._replace(untraced=True)
    versions: dict[tuple[int, Variables], Version] = {
        (step, None): Version(own, number) for step, number in numbers.items()
    }
    for step, variables, version in copies:
        versions[step, variables] = version or Version(untraced, numbers[step])
    stream.versions = stream.versions.plus((*place, one) for place, one in versions.items())
