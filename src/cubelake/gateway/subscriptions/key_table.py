"""Keys by column, since an ensemble's step has too many for Python to look at each."""

from collections.abc import Iterable, Sequence
from itertools import chain, repeat

Key = dict[str, str]
Row = tuple[str | None, ...]


class KeyTable:
    def __init__(self, keys: Sequence[Key]) -> None:
        self.keys = keys
        names = dict.fromkeys(chain.from_iterable(keys))
        columns = {name: [*map(dict.get, keys, repeat(name))] for name in names}
        # Each name's values come in the order of the keys. None stands for a key without it.
        self.values = {name: [*dict.fromkeys(column)] for name, column in columns.items()}
        self.differing = {name: columns[name] for name in names if len(self.values[name]) > 1}
        self._counts: dict[frozenset[str], int] = {}

    def all_have(self, name: str) -> bool:
        return None not in self.values.get(name, [None])

    def joined(self, name: str) -> str:
        return "/".join(value for value in self.values[name] if value is not None)

    def rows(self, names: Iterable[str]) -> list[Row]:
        """The combinations of values that occur, of names in which the keys differ."""
        return [*dict.fromkeys(zip(*map(self.differing.__getitem__, names), strict=True))] or [()]

    def count(self, names: Iterable[str]) -> int:
        if (own := frozenset(names)) not in self._counts:
            self._counts[own] = len(self.rows(own))
        return self._counts[own]

    def is_crossed(self, name: str) -> bool:
        """Whether each of its values comes with the same other keys."""
        if name not in self.differing:
            return True
        values, others = self.values[name], self.differing.keys() - {name}
        return all(values) and self.count(self.differing) == len(values) * self.count(others)
