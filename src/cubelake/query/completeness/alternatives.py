"""Each combination of values that an alternative of `only` lists needs a variable."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import product

import numpy as np

from cubelake.model.arrays import Flags, Ints
from cubelake.query.limits import MAX_COMBINATIONS, check_limit
from cubelake.query.match.candidates import RowCodes, Terms, terms_met
from cubelake.query.request import SURFACE_LEVEL_TYPES, Request
from cubelake.query.selection import KeyValues

_RANGE = "/to/"


class Alternatives:
    """The combinations that are yet to be delivered or reported, each with the plain keys' too."""

    def __init__(self, request: Request, sorting: RowCodes) -> None:
        self._plain = sorting.asked
        alternatives = request.named or request.only
        self._names = {name for keys in alternatives for name in keys}
        self._due = defaultdict[Terms, dict[Terms, dict[str, KeyValues]]](dict)  # by their keys
        listed, count = defaultdict[str, set[str]](set), 0
        for keys in alternatives:
            terms = _terms_of(keys, request, self._plain)
            count += int(np.prod(list(map(len, terms.values())), dtype=float))
            check_limit(count, MAX_COMBINATIONS, "combinations of values in `only`")
            self._due[tuple(terms)] |= dict.fromkeys(product(*terms.values()), keys)
            for name, own in terms.items():
                listed[name].update(own)
        exact = {name: own for name, own in self._plain.items() if not own.spans}
        asked = Request({name: _values_of(own) for name, own in listed.items()} | exact)
        table = sorting.table
        self._stored = {name: table.column(name) for keys in request.only for name in keys}
        self._met = {name: terms_met(asked, name, table, np.arange(table.size)) for name in listed}

    def answer(self, rows: Ints) -> None:
        for _, names, combination in self._due_among(rows):
            del self._due[names][combination]
            if "levtype" in self._plain and "levtype" not in self._names:  # Any of them will do.
                at = names.index("levtype")
                for levtype in self._plain["levtype"].terms:
                    self._due[names].pop((*combination[:at], levtype, *combination[at + 1 :]), None)

    def could_answer(self, rows: Ints) -> Flags:
        flags = np.zeros(len(rows), bool)
        flags[[at for at, _, _ in self._due_among(rows)]] = True
        return flags

    def unanswered(self, selector: dict[str, str], plain: set[Terms]) -> Iterator[dict[str, str]]:
        """Their keys. Only those within the `plain` combinations, since the rest are reported."""
        shared = {k: own for k, own in selector.items() if k not in self._names}
        for names, due in self._due.items():
            for combination, keys in due.items():
                if not plain.isdisjoint(product(*map(_wider, self._plain.values(), combination))):
                    own = {name: "/".join(values.terms) for name, values in keys.items()}
                    yield shared | own | dict(zip(names, combination, strict=True))

    def _due_among(self, rows: Ints) -> Iterator[tuple[int, Terms, Terms]]:
        for names, due in self._due.items():
            columns = (self._met[name].at(rows) for name in names)
            for at, *met in zip(range(len(rows)), *columns, strict=True) if due else ():
                for own in product(*met):
                    if own in due and self._lacks_other_keys(rows[at : at + 1], due[own]):
                        yield at, names, own

    def _lacks_other_keys(self, row: Ints, keys: dict[str, KeyValues]) -> bool:
        """A field with a key that only other alternatives have is none of this one's."""
        return all(self._stored[name].at(row) == [None] for name in self._stored.keys() - keys)


def _terms_of(
    keys: dict[str, KeyValues], request: Request, plain: dict[str, KeyValues]
) -> dict[str, Terms]:
    """What an alternative lists and the rest of the request allows. The plain keys come first."""
    terms = {name: values.terms for name, values in plain.items()}
    for name in plain.keys() - keys.keys():
        if any(name in other for other in request.named or request.only):
            terms[name] = ()  # Its variables lack that key.
    for name, values in keys.items():
        if name in plain:
            terms[name] = tuple(dict.fromkeys(_in_common(values, plain[name])))
        elif values.listed and name != "timespan" and name not in request.join:
            terms[name] = values.listed
    if "levelist" in plain and "levtype" in terms.keys() - plain.keys():  # Levels exclude those.
        terms["levtype"] = tuple(own for own in terms["levtype"] if own not in SURFACE_LEVEL_TYPES)
    return terms


def _in_common(own: KeyValues, plain: KeyValues) -> Iterator[str]:
    """Yields the values and ranges of an alternative's key, as far as the plain key has them."""
    yield from filter(own.terms_met, plain.listed)
    for value in own.listed:
        yield from (value if _RANGE in term else term for term in plain.terms_met(value))
    for (a, b), (c, d) in product(plain.spans if own.every else own.spans, plain.spans):
        if float(low := max(a, c, key=float)) <= float(high := min(b, d, key=float)):
            yield f"{low}{_RANGE}{high}"


def _wider(plain: KeyValues, term: str) -> Terms:
    """Returns the plain key's terms that take in one from `_in_common`."""
    return (term,) if term in plain.terms else plain.terms_met(term.partition(_RANGE)[0])


def _values_of(terms: set[str]) -> KeyValues:
    parts = [term.partition(_RANGE) for term in sorted(terms)]
    spans = tuple((low, high) for low, is_range, high in parts if is_range)
    return KeyValues(tuple(value for value, is_range, _ in parts if not is_range), spans)
