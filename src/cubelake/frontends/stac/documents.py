"""STAC's and intake-esm's JSON. No I/O."""

import re
from typing import Any, NamedTuple
from urllib.parse import quote

from cubelake.frontends.zarr.tickets import Described
from cubelake.model.field import key_text
from cubelake.model.moments import iso_time
from cubelake.protocol.simulations import GLOBE, Simulation
from cubelake.query.window import EARLIEST, LATEST

Json = dict[str, Any]
VERSION = "1.1.0"
CONFORMANCE = [
    *(f"https://api.stacspec.org/v1.0.0/{name}" for name in ("core", "collections")),
    "https://api.stacspec.org/v1.0.0-rc.1/collection-search",
    "https://api.stacspec.org/v1.0.0-rc.1/collection-search#free-text",
    "http://www.opengis.net/spec/ogcapi-common-2/1.0/conf/simple-query",
]
DATACUBE = "https://stac-extensions.github.io/datacube/v2.2.0/schema.json"
SCIENTIFIC = "https://stac-extensions.github.io/scientific/v1.0.0/schema.json"
OPENAPI = "application/vnd.oai.openapi+json;version=3.1"
SUITS = {"series": "long series at a few places", "maps": "maps and large areas"}
_SPDX = re.compile(r"[A-Za-z][\w.+]*(-[\w.+]+)+|MIT")


class Store(NamedTuple):
    """A run's fields on one grid."""

    grid: str  # empty if the run has no other
    params: list[str]
    urls: dict[str, str]  # by the shape of the chunks
    described: Described


def link(href: str, rel: str, kind: str = "application/json") -> Json:
    return {"href": href, "rel": rel, "type": kind}


def landing(origin: str) -> Json:
    root = f"{origin}/stac"
    links = [link(root, "self"), link(root, "root"), link(f"{root}/collections", "data")]
    links += [
        link(f"{root}/conformance", "conformance"),
        link(f"{origin}/intake.json", "alternate"),
    ]
    links.append(link(f"{origin}/openapi.json", "service-desc", OPENAPI))
    about = {"id": "cubelake", "description": "Climate model output at every site"}
    return about | {
        "type": "Catalog",
        "stac_version": VERSION,
        "conformsTo": CONFORMANCE,
        "links": links,
    }


def collection(origin: str, run: Simulation, stores: list[Store], edr: list[str]) -> Json:
    root, credits = f"{origin}/stac", run.credits
    licence, sites = credits.get("licence", ""), ", ".join(held.site for held in run.sites)
    assets = {
        "-".join(filter(None, ["zarr", chunks * (chunks != "series"), store.grid])): _zarr_asset(
            store, chunks
        )
        for store in stores
        for chunks in store.urls
    }
    for name in edr:
        about = {"title": "OGC EDR queries", "type": "application/json", "roles": ["data"]}
        href = f"{origin}/edr/collections/{name}"
        assets["edr" if len(edr) == 1 else f"edr-{name}"] = about | {"href": href}
    boxes = run.extents if len(run.extents) == 1 else [GLOBE, *run.extents]
    producer = (
        [{"name": credits["institution"], "roles": ["producer"]}]
        if credits.get("institution")
        else []
    )
    return {
        "type": "Collection",
        "stac_version": VERSION,
        "stac_extensions": [DATACUBE, *[SCIENTIFIC] * ("citation" in credits)],
        "id": run.name,
        "title": credits.get("title", run.name),
        "description": f"{key_text(run.keys)}, held at {sites}" + f"\n\n{licence}" * bool(licence),
        "keywords": [*run.keys.values(), *run.frequencies],
        "license": licence if _SPDX.fullmatch(licence) else "other",
        "providers": producer + [{"name": held.site, "roles": ["host"]} for held in run.sites],
        **({"sci:citation": credits["citation"]} if "citation" in credits else {}),
        "extent": {"spatial": {"bbox": boxes}, "temporal": {"interval": [interval_of(run)]}},
        "summaries": {name: [value] for name, value in run.keys.items()}
        | {"param": run.params}
        | ({"frequency": run.frequencies} if run.frequencies else {}),
        **_datacube(stores[0]),
        "assets": assets,
        "links": [
            link(f"{root}/collections/{quote(run.name)}", "self"),
            *(link(root, rel) for rel in ("root", "parent")),
        ],
    }


def interval_of(run: Simulation) -> list[str | None]:
    """STAC knows only Gregorian dates, so another calendar's late February counts as the 28th."""
    if not run.dated:
        return [None, None]
    if run.dates:
        return [re.sub(r"-02-(29|30)", "-02-28", text) + "Z" for text in run.dates]
    return [iso_time(min(max(end, EARLIEST), LATEST)) + "Z" for end in (run.first, run.last)]


def _datacube(store: Store) -> Json:
    own = store.described
    return {"cube:dimensions": own.dimensions, "cube:variables": own.variables}


def _zarr_asset(store: Store, chunks: str) -> Json:
    trouble = store.described.trouble
    return {
        "href": store.urls[chunks],
        "title": f"Zarr, in chunks for {SUITS[chunks]}",
        **({"description": f"It cannot be opened now: {trouble}"} if trouble else {}),
        "type": "application/vnd+zarr",
        "roles": ["data"],
        "xarray:open_kwargs": {"consolidated": True, "zarr_format": 2},
        **(_datacube(store) if store.grid else {}),
    }


def esm_catalogue(runs: list[tuple[Simulation, list[Store]]], chunks: str, note: str) -> Json:
    """A row for each variable. intake-esm joins them only if each address has no other."""
    keys = sorted({name for run, _ in runs for name in run.keys})
    rows = [
        {name: run.keys.get(name, "") for name in keys}
        | {"run": run.name, "grid": store.grid or "native", "variable": variable}
        | {"frequency": "/".join(run.frequencies), "start": first or "", "end": last or ""}
        | {name: run.credits.get(name, "") for name in ("title", "institution", "licence")}
        | {"path": f"{store.urls[chunks]}.{quote(variable, safe='')}"}
        for run, stores in runs
        for first, last in [interval_of(run)]
        for store in stores
        for variable in store.described.variables or store.params
    ]
    return {
        "esmcat_version": "0.1.0",
        "id": "cubelake",
        "description": f"Climate model output at every site{note}",
        "attributes": [{"column_name": name} for name in rows[0] if name != "path"],
        "assets": {"column_name": "path", "format": "zarr"},
        "aggregation_control": {
            "variable_column_name": "variable",
            "groupby_attrs": ["run", "grid"],
            "aggregations": [{"type": "union", "attribute_name": "variable"}],
        },
        "catalog_dict": rows,
    }
