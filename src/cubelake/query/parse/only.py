"""The key `only`, which names variables that lists of values cannot.

`param:167+levtype:sfc|param:130+levelist:500/850` has two alternatives. A variable fits one if it
has those values, and lacks the keys that only the other alternatives give.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Any
from urllib.parse import quote, unquote

from cubelake.model.moments import TIME_AXES
from cubelake.query.limits import MAX_COMBINATIONS, check_limit
from cubelake.query.parse.lists import read_values
from cubelake.query.parse.spelling import bad_value, canonical_key
from cubelake.query.selection import KeyValues

MOST_ALTERNATIVES = 10_000
_FORM = "write alternatives such as param:167|param:130+levelist:500/850, with no keys of time"


def only_text(alternatives: Iterable[Mapping[str, Iterable[str]]]) -> str:
    return "|".join(
        "+".join(f"{quote(name)}:{'/'.join(map(quote, values))}" for name, values in one.items())
        for one in alternatives
    )


def read_only(text: Any) -> tuple[dict[str, KeyValues], ...]:
    if not isinstance(text, str) or ":" not in text:
        raise bad_value("only", text, _FORM)
    check_limit(text.count("|") + 1, MOST_ALTERNATIVES, "alternatives in `only`")
    alternatives, count = list[dict[str, KeyValues]](), 0
    for alternative in text.split("|"):
        alternatives.append(keys := dict[str, KeyValues]())
        for term in filter(None, alternative.split("+")):
            name, _, values = map(unquote, term.partition(":"))
            if not (key := canonical_key(name)) or not values or key in (*keys, *TIME_AXES):
                raise bad_value("only", term, _FORM)
            keys[key] = read_values(key, values)
            count += len(keys[key].terms)
            check_limit(count, MAX_COMBINATIONS, "values in `only`")
    return tuple(alternatives)


def only_without(text: str, names: Collection[str]) -> str:
    """Leaves those keys free. Returns nothing if no other is left."""
    alternatives = (
        "+".join(term for term in one.split("+") if unquote(term.partition(":")[0]) not in names)
        for one in text.split("|")
    )
    return "|".join(dict.fromkeys(alternatives))
