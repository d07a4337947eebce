"""Which fields are the members of an ensemble, and which are only stored beside them."""

from collections.abc import Sequence

ROLE_KEY = "ensemble"  # Members of different roles may share a number.
# These mark what was made from members, such as their spread or a probability.
_PRODUCT_KEYS = ("derived", "threshold", "percentile", "quantile")
_PRODUCT_TYPES = {"em", "es", "ses", "taem", "taes", "ep", "pb", "efi", "sot"}
MEMBER_TYPES = _CONTROL, _PERTURBED = "cf", "pf"


def product_of(key: dict[str, str]) -> tuple[tuple[str, str], ...]:
    """Empty for a plain field."""
    names = (*_PRODUCT_KEYS, "type") if key.get("type") in _PRODUCT_TYPES else _PRODUCT_KEYS
    return tuple((name, key[name]) for name in names if name in key)


def type_of_members(kind: str | None) -> str | None:
    """MARS gives an ensemble's control another `type` than its other members."""
    return _PERTURBED if kind == _CONTROL else kind


def are_members(over: str, keys: Sequence[dict[str, str]]) -> list[bool]:
    """Whether each has the key `over`, or is a member 0 whose MARS keys leave its number out."""

    def filing(key: dict[str, str]) -> tuple[str | None, ...]:
        return key.get("class"), key.get("stream"), key.get("type")

    numbered = {filing(key) for key in keys if over in key and "class" in key}

    def is_member_0(key: dict[str, str]) -> bool:
        return not product_of(key) and (key.get("type") == _CONTROL or filing(key) in numbered)

    return [over in key or (over == "number" and is_member_0(key)) for key in keys]
