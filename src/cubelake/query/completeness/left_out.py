"""The keys that a request leaves out while a site is silent, and how to ask with them all."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from cubelake.query.completeness.compact import key_products

MOST_REQUESTS = 5  # that a hint spells out


class LeftOut:
    def __init__(self) -> None:
        self.names = set[str]()
        self._found = defaultdict[tuple[str, ...], set[tuple[str, ...]]](set)  # by their keys

    def note(
        self, values: Mapping[str, Sequence[str]], listed: Mapping[str, Sequence[str]]
    ) -> None:
        """Each has a value for each variable found. The request has several of a `listed` key."""
        self.names.update(values)
        columns = dict(sorted({**listed, **values}.items()))
        self._found[tuple(columns)].update(zip(*columns.values(), strict=True))

    def hint(self) -> str:
        """A request is a cross product, so variables that differ in these keys are asked apart."""
        cause = "A silent site may have other values of the keys that are left out"
        products = [
            key
            for names, found in sorted(self._found.items())
            if names
            for key, _ in key_products(_columns(names, sorted(found)))
        ]
        if len(products) < 2:
            known = products[0] if products else {}
            return f"{cause}, so add: {_text({n: known.get(n, '') for n in sorted(self.names)})}"
        listed = " and ".join(map(_text, products[:MOST_REQUESTS]))
        more = " and so on" * (len(products) > MOST_REQUESTS)
        return f"{cause}. These fields differ in them, so ask apart, with: {listed}{more}"


def _columns(names: tuple[str, ...], rows: list[tuple[str, ...]]) -> dict[str, list[str]]:
    return {name: [row[at] for row in rows] for at, name in enumerate(names)}


def _text(key: Mapping[str, str]) -> str:
    return ",".join(f"{name}={value or '...'}" for name, value in key.items())
