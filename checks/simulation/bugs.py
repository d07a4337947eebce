"""Each takes out the fix of a bug that the lake once had, to show that the simulator finds it."""

from collections.abc import Callable

BUGS: dict[str, Callable[[], None]] = {}
