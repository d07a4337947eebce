"""Reads round stored fields that have no values. See journal/stored-nan-references.md."""

from collections.abc import Awaitable, Callable

from cubelake.errors import BadGrib
from cubelake.gateway.reading.fetching.fanout import Fetched
from cubelake.model.arrays import Ints
from cubelake.model.slices import expand, gather
from cubelake.query.completeness.gaps import LOST


async def read_round_valueless(
    read: Callable[[Ints], Awaitable[Fetched]], slices: Ints, *, is_partial: bool
) -> Fetched:
    """A node refuses a whole call for one such field, so they are found by halving."""
    try:
        return await read(slices)
    except BadGrib:
        if not is_partial:
            raise
    if len(fields := expand(slices)) == 1:
        return Fetched(gaps=[(LOST, slices)])
    fetched, middle = Fetched(), len(fields) // 2
    for half in fields[:middle], fields[middle:]:
        fetched += await read_round_valueless(read, gather(half), is_partial=True)
    return fetched
