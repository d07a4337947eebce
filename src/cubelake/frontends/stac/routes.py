"""STAC's routes, under /stac, and /intake.json.

Their readers send no token with an asset, so each Zarr asset is an address that needs none.
"""

import asyncio
import functools
from collections.abc import Callable
from typing import Annotated, Literal

import msgspec
from aiohttp import web

from cubelake.errors import BadRequest, TooLarge
from cubelake.frontends.delivery import caller, projects_of
from cubelake.frontends.edr.collections import ids_by_run
from cubelake.frontends.edr.queries import read_box, valid_times
from cubelake.frontends.stac import documents
from cubelake.frontends.stac.documents import Json, Store
from cubelake.frontends.zarr.routes import address_of, describe_store
from cubelake.gateway.http.common import GATEWAY, read_query, reply
from cubelake.gateway.listing.directory import LiveFields
from cubelake.model.calendars import calendar_at
from cubelake.protocol.simulations import Simulation
from cubelake.query.parse.valid import read_window
from cubelake.scheduling.tasks import all_of

routes = web.RouteTableDef()
MOST_RUNS, MOST_CATALOGUED = 100, 1000  # in one answer, since each one's store is opened
MOST_ROWS = 50_000  # of a catalogue. Each has an address of about 600 bytes.
OPENED_AT_ONCE = 3


class Search(msgspec.Struct, forbid_unknown_fields=True):
    q: Annotated[str, msgspec.Meta(max_length=500)] = ""
    bbox: str = ""
    datetime: str = ""

    def runs_in(self, survey: LiveFields) -> list[Simulation]:
        place = ""
        if self.bbox:
            edges = read_box(self.bbox)
            (west, south), (east, north) = edges[:2], edges[len(edges) // 2 :][:2]
            place = f" area={north}/{west}/{south}/{east}"
        window_in = functools.cache(
            functools.partial(read_window, valid_times(self.datetime or ".."), None)
        )

        def is_within(run: Simulation) -> bool:
            window = window_in(calendar_at(run.last))
            spans = window.spans if window and run.dated else [(run.first, run.last)]
            return any(start <= run.last and run.first <= end for start, end in spans)

        return list(filter(is_within, survey.listing(self.q + place, None).simulations))


class Page(Search):
    limit: Annotated[int, msgspec.Meta(ge=1)] = 10
    after: str = ""  # the last run of the page before


class Catalogue(Search):
    chunks: Literal["maps", "series"] = "maps"


def _origin(request: web.Request) -> str:
    return str(request.url.origin())


def _marked(document: Json, survey: LiveFields) -> web.Response:
    response = reply(
        document | {"cubelake:partial": bool(survey.silent), "cubelake:missing": survey.missing}
    )
    response.headers["X-Partial"] = "true" if survey.silent else "false"
    response.headers["Cache-Control"] = "no-store"
    return response


@routes.get("/stac")
@routes.get("/stac/")
async def landing(request: web.Request) -> web.Response:
    return reply(documents.landing(_origin(request)))


@routes.get("/stac/conformance")
async def conformance(request: web.Request) -> web.Response:
    return reply({"conformsTo": documents.CONFORMANCE})


@routes.get("/stac/collections")
async def collections(request: web.Request) -> web.Response:
    page = read_query(request, Page)
    survey, found = await _surveyed(request, page.runs_in)
    later = [run for run in found if run.name > page.after]
    shown = later[: min(page.limit, MOST_RUNS)]
    links = [documents.link(str(request.url), "self")]
    links.append(documents.link(f"{_origin(request)}/stac", "root"))
    if len(later) > len(shown):
        links.append(documents.link(str(request.url.update_query(after=shown[-1].name)), "next"))
    described = await _collections(request, survey, shown)
    counts = {"numberMatched": len(found), "numberReturned": len(shown)}
    return _marked({"collections": described, "links": links} | counts, survey)


@routes.get("/stac/collections/{id}")
async def collection(request: web.Request) -> web.Response:
    if request.query:
        raise BadRequest("a collection takes no parameters")
    name = request.match_info["id"]
    survey, found = await _surveyed(request, lambda survey: survey.one(name).simulations)
    return _marked((await _collections(request, survey, found))[0], survey)


@routes.get("/intake.json")
async def intake_catalogue(request: web.Request) -> web.Response:
    asked = read_query(request, Catalogue)
    survey, found = await _surveyed(request, asked.runs_in)
    if not found:
        raise survey.not_found("such run")
    if len(found) > MOST_CATALOGUED or sum(len(run.params) for run in found) > MOST_ROWS:
        raise TooLarge(
            f"a catalogue holds {MOST_CATALOGUED:,} runs and {MOST_ROWS:,} variables, and these"
            f" {len(found):,} runs are too many: narrow it with `q`"
        )
    note = f". PARTIAL: {', '.join(survey.silent)} may hold more" * bool(survey.silent)
    runs = await _with_stores(request, survey, found)
    response = _marked(documents.esm_catalogue(runs, asked.chunks, note), survey)
    response.enable_chunked_encoding()  # fsspec would cut it to the length of an earlier answer.
    return response


async def _surveyed(
    request: web.Request, choose: Callable[[LiveFields], list[Simulation]]
) -> tuple[LiveFields, list[Simulation]]:
    gateway = request.app[GATEWAY]
    async with gateway.admission.surveying(caller(request)[0]):
        survey = await gateway.directory.survey(projects_of(request))
        return survey, await gateway.threads.run(choose, survey)


async def _collections(
    request: web.Request, survey: LiveFields, runs: list[Simulation]
) -> list[Json]:
    ids = await request.app[GATEWAY].threads.run(ids_by_run, survey, [run.name for run in runs])
    return [
        documents.collection(_origin(request), run, stores, ids[run.name])
        for run, stores in await _with_stores(request, survey, runs)
    ]


async def _with_stores(
    request: web.Request, survey: LiveFields, runs: list[Simulation]
) -> list[tuple[Simulation, list[Store]]]:
    turns = asyncio.Semaphore(OPENED_AT_ONCE)

    async def of_run(run: Simulation) -> tuple[Simulation, list[Store]]:
        groups, stores = {part.group for part in survey.simulations[run.name]}, []
        grids = sorted({grid for group in groups for grid in group.grids})
        for grid in grids if len(grids) > 1 else [""]:
            async with turns:
                described = await describe_store(
                    request, run.selector | ({"gridspec": grid} if grid else {})
                )
            urls = {
                chunks: _origin(request) + address_of(request, store).path
                for chunks, store in described.stores.items()
            }
            stores.append(Store(grid, run.params, urls, described))
        return run, stores

    return await all_of(list(map(of_run, runs)))
