"""The definition of the EDR API, as OpenAPI 3.0 and as a page to read."""

from html import escape
from typing import Any

from cubelake.frontends.conversion.orders import MEDIA
from cubelake.frontends.edr.queries import EXTRA_KEYS, FEATURES, KILOMETRES, OUTPUT_FORMATS
from cubelake.frontends.openapi.document import REFUSALS

Json = dict[str, Any]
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
