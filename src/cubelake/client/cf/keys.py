"""The keys of a variable's run, levels and members."""

import re
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

from cubelake.client.cf.opening import Source
from cubelake.protocol.api import LONGEST_CREDIT
from cubelake.query.match.explain import KNOWN_KEYS
from cubelake.query.parse.spelling import number_text

Keys = dict[str, str]

# Each key, and the global attributes of CMIP and CORDEX that give it. The first that is there does.
_ATTRIBUTES = {
    "dataset": ("mip_era", "project_id"),
    "model": ("source_id", "model_id"),
    "experiment": ("driving_experiment_id", "experiment_id"),
    "realization": ("variant_label", "driving_variant_label", "driving_model_ensemble_member"),
    "stream": ("table_id", "frequency"),
    "cordex_domain": ("CORDEX_domain", "domain_id"),
    "driving_model_id": ("driving_model_id", "driving_source_id"),
    "rcm_version_id": ("rcm_version_id", "version_realization"),
    **{name: (name,) for name in ("sub_experiment_id", "grid_label", "branding_suffix", "region")},
}
_CREDITS: dict[str, tuple[str, ...]] = {
    "title": ("title",),
    "institution": ("institution", "institution_id"),
}
_CREDITS |= {"licence": ("license", "licence"), "citation": ("citation", "doi", "references")}
_CMIP5_MEMBER = {"r": "realization", "i": "initialization_method", "p": "physics_version"}
_MEMBERS = ("number", "realization", "member", "member_id", "ens", "ensemble", "ensemble_member")
_HECTOPASCALS = {"pa": "0.01", "kpa": "10"} | dict.fromkeys(["hpa", "mb", "mbar", "millibar"], "1")
_METRES = dict.fromkeys(["m", "meter", "metre"], "1") | {"km": "1000"}
_METRES |= dict.fromkeys(["cm", "centimeter", "centimetre"], "0.01")


def run_keys(attributes: Mapping[Any, Any]) -> Keys:
    given = {name: str(value).strip() for name, value in attributes.items()}
    if all(name in given for name in _CMIP5_MEMBER.values()):
        given.setdefault("variant_label", "".join(a + given[b] for a, b in _CMIP5_MEMBER.items()))
    if table := re.match(r"Table (\w+)", given.get("table_id", "")):
        given["table_id"] = table[1]
    return {
        key: _word(given[name])
        for key, names in _ATTRIBUTES.items()
        for name in reversed(names)
        if given.get(name, "none") not in ("", "none")
    }


def credits_in(attributes: Mapping[Any, Any]) -> dict[str, str]:
    given = {str(name).lower(): str(value).strip() for name, value in attributes.items()}
    return {
        credit: text if len(text) <= LONGEST_CREDIT else text[: LONGEST_CREDIT - 3] + "..."
        for credit, names in _CREDITS.items()
        for name in reversed(names)
        if (text := given.get(name))
    }


def scalar_keys(source: Source, name: str) -> Keys:
    """Those of a level or member that is a coordinate without a dimension."""
    keys: Keys = {}
    for own in source.coordinates_of(name):
        if not source.variables[own].ndim and (
            found := _members(source, own) or _levels(source, own)
        ):
            keys = found[0] | keys
    return keys


def keys_along(source: Source, name: str, dimension: str) -> list[Keys]:
    """For each place along a dimension that is neither time nor horizontal."""
    along = [
        own for own in source.coordinates_of(name) if source.variables[own].dims == (dimension,)
    ]
    found = next(
        filter(None, (_members(source, one) or _levels(source, one) for one in along)), None
    )
    if not found:
        size = source.variables[name].sizes[dimension]
        labels = source.take(along[0]).values if along else range(size)
        key = re.sub(r"[^a-z0-9]+", "_", dimension.lower())
        is_taken = key in KNOWN_KEYS or key in _ATTRIBUTES or not key[0].isalpha()
        key = "number" if key in _MEMBERS else "dim_" * is_taken + key
        found = [{key: _word(label)} for label in labels]
    return found


def _members(source: Source, name: str) -> list[Keys] | None:
    if name.lower() not in _MEMBERS and source.text(name, "standard_name") != "realization":
        return None
    labels = source.take(name).values.ravel()
    key = "number" if labels.dtype.kind in "iuf" and name != "realization" else "realization"
    return [{key: _word(label)} for label in labels]


def _levels(source: Source, name: str) -> list[Keys] | None:
    """Pressures are in hPa and heights and depths in metres, as for GRIB."""
    units, way = (source.text(name, own).lower() for own in ("units", "positive"))
    units, standard_name = units.removesuffix("s"), source.text(name, "standard_name")
    way = way or {"height": "up", "depth": "down"}.get(standard_name or name.lower(), "")
    is_of_a_model = standard_name.endswith(("_coordinate", "model_level_number"))
    if source.variables[name].dtype.kind not in "iuf" or standard_name == "altitude":
        return None
    if units in _HECTOPASCALS and not is_of_a_model:
        levtype, factor = "pl", _HECTOPASCALS[units]
    elif units in _METRES and way and not is_of_a_model:
        levtype, factor = "hl" if way == "up" else "dp", _METRES[units]
    elif is_of_a_model or (
        units in ("", "1", "level") and (way or source.text(name, "axis") == "Z")
    ):
        levtype, factor = "ml", "1"
    else:
        return None
    levels = (Decimal(str(own)) * Decimal(factor) for own in source.take(name).values.ravel())
    return [{"levtype": levtype, "levelist": number_text(Decimal(f"{own:.10g}"))} for own in levels]


def _word(label: Any) -> str:
    """As a value of a key, in which a request could not spell a space or a slash."""
    text = label.decode(errors="replace") if isinstance(label, bytes) else str(label)
    text = text if isinstance(label, str | bytes) else text.removesuffix(".0")
    return re.sub(r"[^\w.+-]+", "_", text.strip().lower()) or "none"
