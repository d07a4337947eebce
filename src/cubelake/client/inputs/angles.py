"""Reads an angle, as people write one in a cell."""

import re

_NUMBER = r"\d+(?:[.,]\d*)?|[.,]\d+"
_LONGEST = 64  # characters
_ANGLE = re.compile(
    rf"""(?P<before>[NSEW])?\s*(?P<sign>[-+])?\s*(?P<degrees>(?:{_NUMBER})(?:E[-+]?\d+)?)
    (?:(?:\s*[°:D]\s*|\s+)
        (?:(?P<minutes>{_NUMBER})
            (?:(?:\s*[':M]\s*|\s+)(?:(?P<seconds>{_NUMBER})\s*(?:"|'')?)?)?
        )?
    )?
    \s*(?P<after>[NSEW])?""",
    re.VERBOSE,
)
_PARTS = "degrees", "minutes", "seconds"
_TYPOGRAPHY = str.maketrans("\u2212\u2013\u2032\u2019\u2033\u201d\u00ba\u02da", "--''\"\"°°")
_SECONDS = re.compile(r"([m']\s*[\d.,]+)s")  # as in 48d51m36s
_DECIMAL = re.compile(r"-?[0-9]+([.,][0-9]+)?")
_DATE = re.compile(r"\d{4}-\d\d-\d\d.*")
UNSAVED = "a formula without a saved value: open the workbook in a spreadsheet, and save it"


class OddlyShown(str):
    """A workbook's number whose format may show another sign or side than the number has."""


def is_angle(cell: str) -> bool:
    return bool(_match(cell))


def _match(cell: str) -> re.Match[str] | None:
    if len(cell) > _LONGEST:
        return None
    plain = _SECONDS.sub(r'\1"', cell.translate(_TYPOGRAPHY))
    return _ANGLE.fullmatch(plain.upper().removeprefix("'"))


def degrees_of(cell: str, title: str, hemispheres: str, direction: int = 1) -> float:
    """48.86, 48,86, 48.86°N, +48:51:36 or 48°51'36"N. A comma is decimal: none has thousands.

    `direction` is -1 if a number without a letter counts towards the south or the west.
    """
    if isinstance(cell, OddlyShown):
        raise ValueError(
            f"{title!r} is {cell}, and its cell's format may show another sign or side:"
            " format it as a plain number, with a minus for S and W"
        )
    if _DECIMAL.fullmatch(cell):
        return float(cell.replace(",", ".")) * direction
    match = _match(cell)
    if not (match and _is_sound(match)):
        raise ValueError(f"{title!r} {_why_no_angle(cell)}")
    degrees, minutes, seconds = (_number(match[part]) for part in _PARTS)
    value, letter = degrees + minutes / 60 + seconds / 3600, match["before"] or match["after"]
    if not letter:
        return (-value if match["sign"] == "-" else value) * direction
    if letter not in hemispheres:
        raise ValueError(f"{title!r} is {cell!r}; are latitude and longitude swapped?")
    return value if letter == hemispheres[0] else -value


def _number(text: str | None) -> float:
    return float((text or "0").replace(",", "."))


def _is_sound(angle: re.Match[str]) -> bool:
    """Only its last part may have a fraction, and only one letter or minus gives its side."""
    *whole, _ = (angle[part] for part in _PARTS if angle[part])
    sides = [angle["before"], angle["after"], angle["sign"] == "-"]
    is_short = max(_number(angle["minutes"]), _number(angle["seconds"])) < 60
    return is_short and all(map(str.isdecimal, whole)) and sum(map(bool, sides)) <= 1


def _why_no_angle(cell: str) -> str:
    if cell in ("", UNSAVED):
        return f"is {cell or 'empty'}"
    if _DATE.fullmatch(cell):
        return f"is {cell!r}: a spreadsheet has taken the number for a date"
    return f"is {cell!r}, which is not a number of degrees"
