"""Finds simulations by what people type: words, or key=value. No I/O."""

import functools
import re

from cubelake.gateway.listing.parts import GroupSteps, VariableGroup
from cubelake.query.parse.spelling import canonical_key

_TERM = re.compile(r"(?:([^\s,=]+)\s*=\s*)?([^\s,=]+)")


def matches(parts: list[GroupSteps], search: str) -> bool:
    """Every term must be met. A word may be part of a value; key=value is a whole one."""
    own = {("name", parts[0].simulation), *parts[0].run.items()}
    own |= {pair for part in parts for pair in (("site", part.site), ("source", part.stream))}
    groups = dict.fromkeys(part.group for part in parts)
    return all(
        _has(own, key, text) or any(_group_has(group, key, text) for group in groups)
        for key, text in _TERM.findall(search.lower())
    )


@functools.lru_cache(4096)
def _group_has(group: VariableGroup, key: str, text: str) -> bool:
    return _has(group.pairs, key, text)


def _has(pairs: frozenset[tuple[str, str]] | set[tuple[str, str]], key: str, text: str) -> bool:
    undashed = text.replace("-", "") if re.fullmatch(r"\d{4}(-\d\d)+", text) else text  # a date
    if key:
        wanted = canonical_key(key)
        values = {*text.split("/"), undashed}
        return any(name == wanted and value.lower() in values for name, value in pairs)
    # Ids and grids' names hold digits that nobody means by `850`.
    return any(
        value.lower() == text
        if name == "gridspec" or (name == "param" and value.isdigit())
        else text in value.lower() or undashed in value
        for name, value in pairs
    )
