"""EDR's metadata, with the members that OWSLib and QGIS insist on."""

from typing import Any

from cubelake.frontends.edr.collections import Collection
from cubelake.frontends.edr.queries import EXTRA_KEYS, FEATURES, KILOMETRES, OUTPUT_FORMATS
from cubelake.frontends.edr.times import iso
from cubelake.model.field import Variable, key_text
from cubelake.query.spelling import parse_number

Json = dict[str, Any]
CRS84 = "http://www.opengis.net/def/crs/OGC/1.3/CRS84"
GREGORIAN = "http://www.opengis.net/def/uom/ISO-8601/0/Gregorian"
OPENAPI = "application/vnd.oai.openapi+json;version=3.0"
CONFORMANCE = [
    "http://www.opengis.net/spec/ogcapi-common-1/1.0/conf/core",
    "http://www.opengis.net/spec/ogcapi-common-2/1.0/conf/collections",
    *(
        f"http://www.opengis.net/spec/ogcapi-edr-1/1.0/conf/{name}"
        for name in ("core", "collections", "json", "covjson", "queries", "oas30")
    ),
]
_PLACES = {"radius": ["coords", "within"], "cube": ["bbox"]}
_OPTIONS = ("datetime", "z", "parameter-name", "crs", "f", "partial", *EXTRA_KEYS)


def _link(href: str, rel: str, kind: str = "application/json") -> Json:
    return {"href": href, "rel": rel, "type": kind}


def landing(root: str) -> Json:
    links = [
        _link(root, "self"),
        _link(f"{root}/api", "service-desc", OPENAPI),
        _link(f"{root}/conformance", "conformance"),
        _link(f"{root}/collections", "data"),
    ]
    return {
        "title": "cubelake",
        "description": "Climate model output at every site",
        "links": links,
    }


def listing(root: str, collections: list[Collection]) -> Json:
    described = [describe(root, collection) for collection in collections]
    return {"links": [_link(f"{root}/collections", "self")], "collections": described}


def describe(root: str, collection: Collection) -> Json:
    url = f"{root}/collections/{collection.id}"
    sites = [site + " (unreachable)" * (not up) for site, up in collection.sites.items()]
    queries = {kind: {"link": _query_link(url, kind)} for kind in FEATURES}
    return {
        "id": collection.id,
        "title": collection.id.replace("_", " "),
        "description": f"{key_text(collection.keys)}, held at {', '.join(sites)}",
        "keywords": list(collection.keys.values()),
        "links": [_link(url, "self"), *(_link(f"{url}/{kind}", "data") for kind in FEATURES)],
        "extent": _extent(collection),
        "data_queries": queries,
        "crs": ["CRS84"],
        "output_formats": list(OUTPUT_FORMATS),
        "parameter_names": {
            name: _parameter(name, variable) for name, variable in collection.parameters.items()
        },
    }


def api(root: str) -> Json:
    def operation(summary: str, needed: list[str], optional: tuple[str, ...] = ()) -> Json:
        parameters = [
            {
                "name": name,
                "in": "path" if name == "id" else "query",
                "required": name in needed,
                "schema": {"type": "string"},
            }
            for name in (*needed, *optional)
        ]
        responses = {"200": {"description": summary}, "default": {"description": "A refusal"}}
        return {"get": {"summary": summary, "parameters": parameters, "responses": responses}}

    paths = {
        "/": operation("The landing page", []),
        "/conformance": operation("The conformance classes", []),
        "/collections": operation("Every collection", []),
        "/collections/{id}": operation("One collection", ["id"]),
    }
    for kind in FEATURES:
        needed = ["id", *_PLACES.get(kind, ["coords"])]
        optional = _OPTIONS + ("within-units",) * (kind == "radius")
        paths[f"/collections/{{id}}/{kind}"] = operation(f"Values by {kind}", needed, optional)
    return {
        "openapi": "3.0.3",
        "info": {"title": "cubelake EDR", "version": "1"},
        "servers": [{"url": root}],
        "paths": paths,
        "security": [{"token": []}],
        "components": {"securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }


def _query_link(url: str, kind: str) -> Json:
    variables = {
        "title": f"{kind.capitalize()} query",
        "query_type": kind,
        "output_formats": list(OUTPUT_FORMATS),
        "default_output_format": "CoverageJSON",
        **({"within_units": list(KILOMETRES)} if kind == "radius" else {}),
        **({"height_units": ["levelist"]} if kind == "cube" else {}),
    }
    return _link(f"{url}/{kind}", "data", "application/prs.coverage+json") | {
        "variables": variables
    }


def _extent(collection: Collection) -> Json:
    interval = list(map(iso, collection.interval))
    extent: Json = {
        "spatial": {"bbox": [[-180, -90, 180, 90]], "crs": CRS84},
        "temporal": {"interval": [interval], "values": ["/".join(interval)], "trs": GREGORIAN},
    }
    if collection.levels:
        levtype = collection.keys.get("levtype", "")
        extent["vertical"] = _axis(collection.levels) | {"vrs": f"MARS levelist of {levtype}"}
    if collection.members:
        about = {"id": "number", "reference": "MARS ensemble member"}
        extent["custom"] = [about | _axis(collection.members)]
    return extent


def _axis(values: set[str]) -> Json:
    ordered = sorted(values, key=lambda value: (float(parse_number(value) or 0), value))
    return {"interval": [[ordered[0], ordered[-1]]], "values": ordered}


def _parameter(name: str, variable: Variable) -> Json:
    label, units = variable.long_name or name, variable.units.replace("**", "")
    return {
        "type": "Parameter",
        "id": name,
        "label": label,
        "description": f"{label} (param {variable.key['param']})",
        "observedProperty": {"label": label},
        "unit": {"label": units, "symbol": units},
    }
