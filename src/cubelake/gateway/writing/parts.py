"""A step from several writers: each part is staged, and whoever finds them all commits."""

import numpy as np

from cubelake.catalog.records import Abandon, Stage
from cubelake.catalog.tables import Staged
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.site import Site
from cubelake.gateway.writing.commit import ATTEMPTS, Field, Terms, commit, sort_out
from cubelake.model.api import Receipt, StepReceipt
from cubelake.model.moments import time_key
from cubelake.model.pieces import table_of
from cubelake.node.table import digest


async def commit_part(site: Site, fields: list[Field], terms: Terms, expires: float) -> Receipt:
    assert terms.part is not None and terms.of is not None
    first = fields[0]
    step = f"{first.stream} {first.moment[0]} {first.moment[1]}"
    rows = [(one.variable, *(one.address or (0, 0, 0)), one.size) for one in fields]
    own = Stage(
        step,
        terms.part,
        terms.of,
        digest(
            b"".join(sorted(f"{one.variable}".encode() + (one.digest or b"") for one in fields))
        ),
        np.array(rows, "<i8").tobytes(),
        expires,
        site.nodes.now(),
    )
    await site.catalog.sync()
    await sort_out(site, fields, terms)
    for _ in range(ATTEMPTS):
        stream = site.view.stream(first.stream)
        staged = site.view.staged.get(step)
        if stream and not stream.accepts(first.moment):  # A replay, or too late.
            if staged:
                await site.catalog.propose(Abandon(step, staged.begun))
            receipt = await commit(site, fields, terms, expires)
        elif staged and _is_among(staged, own):
            if len(staged.parts) < terms.of:
                return _pending(site, fields)
            receipt = await _complete(site, staged, own, first, terms)
        elif {row[1] for row in rows} - {0} <= site.view.open_volumes:
            await site.catalog.propose(own)
            continue
        else:
            break
        if receipt:
            receipt.fields, receipt.bytes = len(fields), sum(one.size for one in fields)
            return receipt
    raise Unavailable("the part could not be staged; send it again")


def _is_among(staged: Staged, own: Stage) -> bool:
    for other in staged.parts.values():
        if other.of != own.of:
            raise Conflict(f"part {other.part} of this step said of={other.of}, not {own.of}")
        if {other.part, own.part} == {0, own.of}:
            raise Conflict(f"parts 0 and {own.of} of {own.of}: count parts from 0 or 1, not both")
        if other.part == own.part and other.digest != own.digest:
            raise Conflict(f"part {own.part} of this step is already saved, with different bytes")
    return own.part in staged.parts


async def _complete(
    site: Site, staged: Staged, own: Stage, sample: Field, terms: Terms
) -> Receipt | None:
    parts = staged.parts.values()
    fields = [
        Field(variable, sample.stream, sample.moment, (volume, *at) if volume else None, size, None)
        for part in parts
        for variable, volume, *at, size in table_of(part.fields, 5).tolist()
    ]
    expires = max(part.expires for part in [own, *parts])
    try:
        return await commit(site, fields, terms, expires, completes=(own.step, staged.begun))
    except Conflict:  # These parts can never make a step, so make way for others.
        await site.catalog.propose(Abandon(own.step, staged.begun))
        raise


def _pending(site: Site, fields: list[Field]) -> Receipt:
    first = fields[0]
    key = time_key(site.view.variable(first.variable).axes, *first.moment)
    step = StepReceipt(first.stream, key, "pending", len(fields))
    return Receipt(site.name, [step], fields=len(fields), bytes=sum(one.size for one in fields))
