"""The steps that wait for parts, by name."""

import asyncio
from collections.abc import Iterable

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import STAGED_FIELD, Abandon, StagePart
from cubelake.gateway.writing.fields import UploadedField
from cubelake.model.moments import Moment


def step_name(stream: str, moment: Moment, project: str) -> str:
    """Each project's parts wait apart, so that an outsider can neither add one nor see them."""
    step = f"{stream} {moment[0]} {moment[1]}"
    return f"{step}\n{project}" if project else step


def place_of(step: str) -> tuple[str, Moment]:
    stream, base, lead = step.partition("\n")[0].rsplit(" ", 2)
    return stream, (int(base), int(lead))


def project_staged_for(step: str) -> str:
    return step.partition("\n")[2]


async def abandon(catalog: Replica, steps: Iterable[tuple[str, float]]) -> None:
    await asyncio.gather(*[catalog.propose(Abandon(*step)) for step in steps])


def fields_of(step: str, parts: Iterable[StagePart]) -> list[UploadedField]:
    stream, moment = place_of(step)
    return [
        UploadedField(variable, stream, moment, (volume, *at) if volume else None, size, None)
        for part in parts
        for variable, volume, *at, size in np.frombuffer(part.fields, STAGED_FIELD).tolist()
    ]
