"""Work says what it is about to do, and is stopped if it has not been given room for that.

Effort is counted in cells: listing one takes about 56 bytes and 60 ns. Outside `within`,
as in a client, nothing is counted.
"""

import math
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, Literal, TypeVar

from cubelake.errors import Outgrown

T = TypeVar("T")
Size = Literal["small", "medium", "large"]
ALLOWANCE: dict[Size, float] = {"small": 250_000, "medium": 2_200_000, "large": math.inf}
_left = ContextVar("effort", default=math.inf)


def charge(effort: float) -> None:
    """Call it before the work."""
    if effort > (left := _left.get()):
        raise Outgrown("the work is too large for the turn that it was given")
    if left < math.inf:
        _left.set(left - effort)


def charge_at_worst(effort: float) -> None:
    """For work that is seldom near its worst. Beyond small, a child's cap and time bound it."""
    if _left.get() <= ALLOWANCE["small"]:
        charge(effort)


def within(allowance: float, work: Callable[..., T], *arguments: Any) -> T:
    """Raises Outgrown once the work has charged more than that."""
    before = _left.set(allowance)
    try:
        return work(*arguments)
    except Outgrown as error:
        raise error.with_traceback(None) from None  # which would keep the work's arrays
    finally:
        _left.reset(before)


def sizes_for(effort: float) -> list[Size]:
    """Those that work of at least this effort may turn out to have, the smallest first."""
    return [size for size, allowance in ALLOWANCE.items() if effort <= allowance]
