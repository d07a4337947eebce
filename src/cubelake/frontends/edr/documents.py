"""EDR's metadata and OpenAPI definition, with what the standard, OWSLib and QGIS insist on."""

from html import escape
from typing import Any

from cubelake.frontends.conversion.orders import MEDIA
from cubelake.frontends.edr.collections import Collection
from cubelake.frontends.edr.queries import EXTRA_KEYS, FEATURES, KILOMETRES, OUTPUT_FORMATS
from cubelake.frontends.openapi.document import REFUSALS
from cubelake.gateway.listing.directory import LiveFields
from cubelake.gateway.listing.summaries import names_of, natural
from cubelake.model import calendars
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import iso_time
from cubelake.query.window import EARLIEST, LATEST

Json = dict[str, Any]
CRS84 = "http://www.opengis.net/def/crs/OGC/1.3/CRS84"
CRS84_WKT = (
    'GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],'
    'PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433],'
    'AXIS["Longitude",EAST],AXIS["Latitude",NORTH]]'
)
GREGORIAN = "http://www.opengis.net/def/uom/ISO-8601/0/Gregorian"
RELATION = "http://www.opengis.net/def/rel/ogc/1.0/"
CONFORMANCE = [
    "http://www.opengis.net/spec/ogcapi-common-1/1.0/conf/core",
    "http://www.opengis.net/spec/ogcapi-common-2/1.0/conf/collections",
    *(
        f"http://www.opengis.net/spec/ogcapi-edr-1/1.0/conf/{name}"
        for name in ("core", "collections", "json", "covjson", "queries", "oas30")
    ),
]
OPENAPI = "application/vnd.oai.openapi+json;version=3.0"
_MEANINGS = {
    "id": "A collection's id",
    "coords": "WKT, with longitude first",
    "bbox": "West, south, east and north; or six numbers, with levels",
    "within": "The radius",
    "within-units": ", ".join(KILOMETRES),
    "datetime": "Valid times: TIME or START/END, where an end may be ..",
    "z": "Levels: 500, 500,850, 500/850, R3/500/100 or all",
    "parameter-name": "Short names or ids, with commas",
    "crs": "CRS84 only",
    "f": "The format",
    "limit": "Has no effect, since answers are not paged",
    "join": "The ids of collections that continue this one, with commas",
    "partial": "With true, an incomplete answer comes marked, instead of being refused",
} | dict.fromkeys(EXTRA_KEYS, "As the key of that name in a request")
_PLACES = {"radius": ["coords", "within"], "cube": ["bbox"]}
_OPTIONS = ["datetime", "z", "parameter-name", "crs", "f", "limit", "join", "partial", *EXTRA_KEYS]
_STATUSES = (400, 401, 404, 409, 413, 429, 503, 507)
_REFUSALS = REFUSALS | {
    400: "A parameter is unknown or malformed",
    404: "No such collection",
    409: "Something asked for is missing, or a site that may hold it is unreachable",
}
_EXCEPTION = {
    "type": "object",
    "required": ["code"],
    "properties": {
        "code": {"type": "string"},
        "description": {"type": "string"},
        "missing": {"type": "array", "items": {"type": "object"}},
    },
}


def _link(href: str, rel: str, kind: str = "application/json") -> Json:
    return {"href": href, "rel": rel, "type": kind}


def landing(root: str) -> Json:
    links = [
        _link(root, "self"),
        _link(f"{root}/api", "service-desc", OPENAPI),
        _link(f"{root}/api?f=html", "service-doc", "text/html"),
    ]
    for prefix in ("", RELATION):  # as EDR names them, and as OGC API - Common does
        links.append(_link(f"{root}/conformance", prefix + "conformance"))
        links.append(_link(f"{root}/collections", prefix + "data"))
    about = {"title": "cubelake", "description": "Climate model output at every site"}
    return about | {"links": links}


def listing(root: str, collections: list[Collection], survey: LiveFields) -> Json:
    described = [describe(root, collection, survey) for collection in collections]
    links = [_link(f"{root}/collections", "self")]
    return {"links": links, **_partial_mark(survey), "collections": described}


def describe(root: str, collection: Collection, survey: LiveFields) -> Json:
    url = f"{root}/collections/{collection.id}"
    sites = ", ".join(dict.fromkeys(part.site for part in collection.parts))
    # EDR's clients show a title and a description, and nothing of our own members.
    silent = f"{', '.join(survey.silent)} unreachable" if survey.silent else ""
    description = f"{key_text(collection.keys)}, held at {sites}"
    names, data = names_of(collection.parameters), MEDIA["covjson"][0]
    return {
        "id": collection.id,
        "title": collection.id.replace("_", " ") + f" (partial: {silent})" * bool(silent),
        "description": description + f". There may be more, with {silent}" * bool(silent),
        **_partial_mark(survey),
        "keywords": list(collection.keys.values()),
        "links": [_link(url, "self"), *(_link(f"{url}/{kind}", "data", data) for kind in FEATURES)],
        "extent": _extent(collection),
        "data_queries": {kind: {"link": _query_link(url, kind)} for kind in FEATURES},
        "crs": ["CRS84"],
        "within_units": list(KILOMETRES),
        "output_formats": list(OUTPUT_FORMATS),
        "parameter_names": {
            names[id]: _parameter(names[id], own) for id, own in collection.parameters.items()
        },
    }


def _partial_mark(survey: LiveFields) -> Json:
    return {"cubelake:partial": bool(survey.silent), "cubelake:missing": survey.missing}


def _query_link(url: str, kind: str) -> Json:
    variables = {
        "title": f"{kind.capitalize()} query",
        "description": f"Stored values by {kind}, never interpolated",
        "query_type": kind,
        "output_formats": list(OUTPUT_FORMATS),
        "default_output_format": "CoverageJSON",
        "crs_details": [{"crs": "CRS84", "wkt": CRS84_WKT}],
        **({"within_units": list(KILOMETRES)} if kind == "radius" else {}),
        **({"height_units": ["levelist"]} if kind == "cube" else {}),
    }
    return _link(f"{url}/{kind}", "data", MEDIA["covjson"][0]) | {"variables": variables}


def _extent(collection: Collection) -> Json:
    extent: Json = {"spatial": {"bbox": [[-180, -90, 180, 90]], "crs": CRS84}}
    # EDR's clients would take the dates of another calendar for Gregorian ones.
    if collection.dated and calendars.calendar_at(collection.interval[0]) == calendars.GREGORIAN:
        ends = (min(max(end, EARLIEST), LATEST) for end in collection.interval)
        interval = [iso_time(end) + "Z" for end in ends]
        times = {"interval": [interval], "values": ["/".join(interval)]}
        extent["temporal"] = times | {"trs": GREGORIAN}
    if collection.levels:
        levtype = collection.keys.get("levtype", "")
        extent["vertical"] = _axis(collection.levels) | {"vrs": f"MARS levelist of {levtype}"}
    if collection.members:
        about = {"id": "number", "reference": "MARS ensemble member"}
        extent["custom"] = [about | _axis(collection.members)]
    return extent


def _axis(values: set[str]) -> Json:
    ordered = sorted(values, key=natural)
    return {"interval": [[ordered[0], ordered[-1]]], "values": ordered}


def _parameter(name: str, variable: Variable) -> Json:
    label, units = variable.long_name or name, variable.units.replace("**", "")
    return {
        "type": "Parameter",
        "id": name,
        "label": label,
        "description": f"{label} (param {variable.key['param']})",
        "observedProperty": {"id": variable.standard_name or name, "label": label},
        **({"unit": {"label": units, "symbol": units}} if units else {}),
    }


def openapi(root: str) -> Json:
    paths = {
        "/": _operation("The landing page", [], ["f"], public=True),
        "/api": _operation("This definition", [], ["f"], (OPENAPI, "text/html"), public=True),
        "/conformance": _operation("The conformance classes", [], ["f"], public=True),
        "/collections": _operation("Every collection", [], ["bbox", "datetime", "limit", "f"]),
        "/collections/{id}": _operation("One collection", ["id"], ["f"]),
    }
    media = tuple(MEDIA[form][0] for form in OUTPUT_FORMATS.values())
    for kind in FEATURES:
        needed = ["id", *_PLACES.get(kind, ["coords"])]
        optional = _OPTIONS + ["within-units"] * (kind == "radius")
        paths[f"/collections/{{id}}/{kind}"] = _operation(
            f"Values by {kind}", needed, optional, media
        )
    problem = {"application/json": {"schema": _EXCEPTION}}
    return {
        "openapi": "3.0.3",
        "info": {"title": "cubelake EDR", "version": "1"},
        "servers": [{"url": root}],
        "paths": paths,
        "components": {
            "responses": {
                str(status): {"description": _REFUSALS[status], "content": problem}
                for status in _STATUSES
            },
            "securitySchemes": {
                scheme: {"type": "http", "scheme": scheme} for scheme in ("bearer", "basic")
            },
        },
    }


def page(root: str) -> str:
    lines = ['<!doctype html><html lang="en"><title>cubelake EDR</title><h1>cubelake EDR</h1>']
    for path, methods in openapi(root)["paths"].items():
        lines.append(f"<h2>GET {escape(root + path)}</h2><p>{methods['get']['summary']}</p><dl>")
        for each in methods["get"]["parameters"]:
            name = each["name"] + " (required)" * each["required"]
            lines.append(f"<dt><code>{name}</code></dt><dd>{escape(each['description'])}</dd>")
        lines.append("</dl>")
    return "\n".join([*lines, "</html>"])


def _operation(
    summary: str,
    needed: list[str],
    optional: list[str],
    media: tuple[str, ...] = ("application/json",),
    *,
    public: bool = False,
) -> Json:
    parameters = [
        {
            "name": name,
            "in": "path" if name == "id" else "query",
            "description": _MEANINGS[name],
            "required": name in needed,
            "schema": {"type": "string"},
        }
        for name in (*needed, *optional)
    ]
    responses: Json = {"200": {"description": summary, "content": {kind: {} for kind in media}}}
    for status in [400] if public else _STATUSES:
        responses[str(status)] = {"$ref": f"#/components/responses/{status}"}
    security: list[Json] = [] if public else [{"bearer": []}, {"basic": []}]
    described = {"summary": summary, "parameters": parameters, "responses": responses}
    return {"get": described | {"security": security}}
