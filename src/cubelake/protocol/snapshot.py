"""A snapshot as users hold it: for each site, the place in its log that an answer was read at."""

import functools
import re
from collections.abc import Mapping
from urllib.parse import quote, unquote

from cubelake.errors import BadRequest

NOT_HEARD = "-"  # a site that did not answer, or was not asked
_HAD_RIVAL = "r"
_PART = re.compile(r"([\w.%-]+):(-[0-9]{0,18}r?|[0-9]{1,18}\.[0-9a-f]{1,8})", re.ASCII)


def silent_since(last_heard: float, *, has_rival: bool = False) -> str:
    """The mark of a site that did not answer, where it matters since when it had not."""
    return f"{NOT_HEARD}{int(last_heard * 1000) or ''}{_HAD_RIVAL * has_rival}"


def had_rival(mark: str) -> bool:
    """Whether the answer was partial, since that site was known to have other bytes for a step."""
    return is_unheard(mark) and mark.endswith(_HAD_RIVAL)


def is_unheard(mark: str) -> bool:
    return mark.startswith(NOT_HEARD)


def last_heard_in(mark: str) -> float:
    """When an unheard site had last been heard, or 0 if the mark does not say."""
    return int(mark.removeprefix(NOT_HEARD).removesuffix(_HAD_RIVAL) or 0) / 1000


def with_filling_in(mark: str) -> str:
    """The mark of a closed site whose account has answered, but cannot be read as it was then."""
    return f"{NOT_HEARD}0{mark.removeprefix(NOT_HEARD)}"


def allows_filling_in(mark: str) -> bool:
    return mark.startswith(f"{NOT_HEARD}0")


def with_later_orders(mark: str) -> str:
    """The mark of a result that took orders from other results. A leading zero says so."""
    return f"0{mark}"


def has_later_orders(mark: str) -> bool:
    return bool(re.match("0[0-9]", mark))


def snapshot_text(marks: Mapping[str, str]) -> str:
    """Safe in a URL and in MARS text."""
    return "~".join(map("{}:{}".format, map(_quoted, marks), marks.values()))


@functools.lru_cache
def _quoted(site: str) -> str:
    return quote(site, safe="").replace("~", "%7E")


def parse_snapshot(text: object) -> dict[str, str]:
    parts = [_PART.fullmatch(part) for part in str(text).strip().split("~", 100)]
    marks = {unquote(part[1]): part[2] for part in parts if part}
    if len(marks) < len(parts):
        raise BadRequest(f"as_of={str(text)[:80]!r} is not the `snapshot` of a result")
    return marks
