"""The OpenAPI document. Its schemas come from the types that the gateway itself uses."""

import functools
from typing import Any

import msgspec
from aiohttp import web

from cubelake.errors import Problem
from cubelake.frontends.openapi.operations import GRIB, OPERATIONS, Operation
from cubelake.gateway.http.common import reply

Json = dict[str, Any]
REFERENCE = "#/components/schemas/{name}"
REFUSALS = {
    400: "The request is malformed or ambiguous, or the bytes are not whole GRIB",
    401: "No valid token",
    403: "The token's role or site does not allow this",
    404: "No such stream, node or provider",
    409: "Keys are missing, or the bytes conflict with those saved",
    413: "Past a limit that the message states",
    429: "Come back after Retry-After seconds",
    503: "A needed process cannot be reached; send the same again",
    507: "No room",
}
routes = web.RouteTableDef()


class _Schemas:
    def __init__(self) -> None:
        self.named: Json = {}

    def of(self, kind: Any) -> Json:
        [schema], named = msgspec.json.schema_components([kind], ref_template=REFERENCE)
        self.named |= named
        return schema


@functools.cache
def document() -> Json:
    schemas = _Schemas()
    paths: dict[str, Json] = {}
    for operation in OPERATIONS:
        paths.setdefault(operation.path, {})[operation.method.lower()] = _describe(
            operation, schemas
        )
    problem = {"application/json": {"schema": schemas.of(Problem)}}
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "cubelake",
            "version": "1",
            "description": "Every gateway serves this API. Times are seconds since 1970, UTC.",
        },
        "paths": paths,
        "components": {
            "schemas": schemas.named,
            "responses": {
                str(status): {"description": text, "content": problem}
                for status, text in REFUSALS.items()
            },
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe(operation: Operation, schemas: _Schemas) -> Json:
    content: Json = {kind: {} for kind in operation.media}
    if operation.reply:
        content["application/json"] = {"schema": schemas.of(operation.reply)}
    refusals = REFUSALS if operation.role else operation.open_refusals
    described: Json = {
        "operationId": operation.id,
        "summary": operation.summary,
        "description": f"Needs the {operation.role} role." if operation.role else "Needs no token.",
        "security": [{"token": []}] if operation.role else [],
        "parameters": _parameters(operation),
        "responses": {"200": {"description": "Done", "content": content}}
        | {str(status): {"$ref": f"#/components/responses/{status}"} for status in refusals},
    }
    if operation.body == GRIB:
        body = {GRIB: {"schema": {"type": "string", "format": "binary"}}}
        described["requestBody"] = {"required": True, "content": body}
    elif operation.body:
        example = {"example": operation.example} if operation.example else {}
        body = {"application/json": {"schema": schemas.of(operation.body)} | example}
        described["requestBody"] = {"required": True, "content": body}
    return described


def _parameters(operation: Operation) -> list[Json]:
    if operation.formats:
        schema = {"enum": ["frames", *operation.formats], "default": "frames"}
        schemas: Json = {"format": schema}
        if "csv" in operation.formats:
            schemas["lacking"] = {"type": "array", "items": {"type": "string"}}
        return [{"name": name, "in": "query", "schema": own} for name, own in schemas.items()]
    if operation.query is None:
        return []
    struct = msgspec.json.schema(operation.query)["$defs"][operation.query.__name__]
    needed = struct.get("required", [])
    return [
        {"name": name, "in": "query", "required": name in needed, "schema": _never_null(schema)}
        for name, schema in struct["properties"].items()
    ]


def _never_null(schema: Json) -> Json:
    """A query parameter is left out, not null."""
    return schema["anyOf"][0] if "anyOf" in schema else schema


@routes.get("/openapi.json")
async def description(request: web.Request) -> web.Response:
    return reply(document())
