"""Every route of the native API, with the types that its handler reads and writes."""

from dataclasses import dataclass
from typing import Any, NotRequired, TypedDict

from cubelake.errors import Missing
from cubelake.frontends.conversion.orders import MEDIA
from cubelake.frontends.delivery import MISSING_PATH, MissingQuery
from cubelake.frontends.formats import FORMATS
from cubelake.frontends.web.places import Place, PlaceQuery, Stations, StationTable
from cubelake.gateway.http.copies import MirrorQuery
from cubelake.gateway.http.events import CursorQuery, EventsQuery
from cubelake.gateway.http.listings import SimulationsQuery, UsageQuery
from cubelake.gateway.http.operations import (
    DrainOrder,
    QuotaOrder,
    Readmission,
    Revocation,
    SealOrder,
    TokenOrder,
)
from cubelake.gateway.http.reads import KeysQuery
from cubelake.gateway.http.writes import AtSite, IngestQuery, PermitQuery
from cubelake.protocol import api
from cubelake.protocol.access import ListedToken, SignIn, TokenList
from cubelake.protocol.answer import CONTENT_TYPE
from cubelake.protocol.areas import AREAS_PATH, ComparedAreas, OwnAreas
from cubelake.protocol.deposits import Permit
from cubelake.protocol.mirrors import Mirror, MirrorOrder
from cubelake.protocol.operations import MOVE_PATH, RESUME_PATH, Awaited, MoveOrder, ResumeOrder
from cubelake.protocol.simulations import Simulations
from cubelake.protocol.status import (
    MaintenanceOrder,
    MaintenanceReceipt,
    ProjectUse,
    SealProgress,
    SiteStatus,
)
from cubelake.protocol.usage import Usage
from cubelake.protocol.zarr import ZARR_PATH, StoreAddress, StoreOrder

GRIB = "application/octet-stream"


class Health(TypedDict):
    status: str


class IssuedToken(TypedDict):
    token: str
    id: str
    expires: float


class AcceptedTime(TypedDict):
    time: float


class Reloaded(TypedDict):
    """`config` is a fingerprint, equal at gateways that read the same file."""

    config: int


class Revoked(TypedDict):
    """`unreached` sites are told when they return."""

    unreached: list[str]
    of_unknown_issuer: NotRequired[list[ListedToken]]  # that ended with a revoked admin


@dataclass(frozen=True)
class Operation:
    id: str
    method: str
    path: str
    role: str | None
    summary: str
    reply: Any = None  # the type of a JSON reply
    body: Any = None  # the type of a JSON body, or GRIB
    query: Any = None  # a Struct of the query parameters
    media: tuple[str, ...] = ()  # of replies that are not JSON
    example: Any = None  # of the body
    formats: tuple[str, ...] = ()  # that `?format=` takes besides frames
    open_refusals: tuple[int, ...] = (503,)  # the statuses of a route that needs no token


def _reading(id: str, summary: str, request: dict[str, Any], query: Any = None) -> Operation:
    path = f"/v1/{id}"
    formats = FORMATS.get(path, ())
    media = (CONTENT_TYPE, *(MEDIA[form][0] for form in formats))
    return Operation(
        id,
        "POST",
        path,
        "read",
        summary,
        body=api.Query,
        query=query,
        media=media,
        example={"request": request},
        formats=formats,
    )


_FIELDS = {"model": "icon", "param": "2t", "date": "19900101/to/19900103"}
_SERIES = _FIELDS | {"feature": {"type": "timeseries", "points": [[48.86, 2.35]]}}

# fmt: off
OPERATIONS = [
    _reading("extract", "Cut a feature out of every field that a request names", _SERIES),
    _reading("download", "Get whole GRIB messages", _FIELDS),
    Operation("zarrAddress", "POST", ZARR_PATH, "read",
              "Get the address of a Zarr store that holds a selection", StoreAddress, StoreOrder,
              example={"query": {"request": _FIELDS}}),
    _reading("keys", "List the stored keys that match a selector", {"model": "icon"}, KeysQuery),
    Operation("cost", "POST", "/v1/cost", "read",
              "Tell what a request would move, without reading values", api.Cost, api.Query,
              example={"request": _SERIES}),
    Operation("place", "POST", "/v1/place", "read",
              "Show GeoJSON as a request would read it", Place, PlaceQuery,
              example={"feature": {"type": "Point", "coordinates": [2.35, 48.86]}}),
    Operation("stations", "POST", "/v1/stations", "read",
              "Read a CSV table of stations as a feature", Stations, StationTable,
              example={"csv": "name,lat,lon\nParis,48.86,2.35"}),
    Operation("simulations", "GET", "/v1/simulations", "read",
              "List the simulations, or the keys of one", Simulations, query=SimulationsQuery),
    Operation("streams", "GET", "/v1/streams", "read",
              "List each site's streams", api.Listing),
    Operation("events", "GET", "/v1/events", "read",
              "Wait for a simulation's next events", api.Events,
              query=EventsQuery, media=("text/event-stream",)),
    Operation("eventsByBody", "POST", "/v1/events", "read",
              "The same, for a selector or a position that is too long for a URL", api.Events,
              EventsQuery, media=("text/event-stream",), example={"selector": {"model": "icon"}}),
    Operation("saveCursor", "PUT", "/v1/cursors", "read",
              "Move a named subscriber's position forward", api.CursorMove, api.CursorMove),
    Operation("forgetCursor", "DELETE", "/v1/cursors", "read",
              "Delete a named subscriber's position", dict[str, Any], query=CursorQuery),
    Operation("sites", "GET", "/v1/sites", "read",
              "List every site's gateways", api.Sites),
    Operation("status", "GET", "/v1/status", "read",
              "Report on this site's catalog, nodes, links and repairs", SiteStatus),
    Operation("metrics", "GET", "/metrics", "read",
              "Get this gateway's and its site's metrics, for Prometheus", media=("text/plain",)),
    Operation("health", "GET", "/v1/health", None,
              "Tell whether this gateway can serve", Health),
    Operation("signIn", "GET", "/v1/sign-in", None,
              "Tell where to sign in, if the lake has an OIDC provider", SignIn,
              open_refusals=(404, 503)),
    Operation("description", "GET", "/openapi.json", None,
              "Get this description", dict[str, Any]),
    Operation("ingest", "POST", "/v1/ingest", "write",
              "Save GRIB at this site", api.Receipt, GRIB, IngestQuery),
    Operation("permitDeposit", "POST", "/v1/ingest/permits", "write",
              "Get leave to send one large field straight to a node", Permit, GRIB, PermitQuery),
    Operation("compareAreas", "POST", AREAS_PATH, "write",
              "Tell whether this site's grid file has other cell areas", ComparedAreas, OwnAreas,
              AtSite, example={"gridspec": "U30-0123abcd", "areas": [1.0, 2.0]}),
    Operation("listMissing", "GET", MISSING_PATH, "read",
              "List the keys that an answer's header had no room for", list[Missing], None,
              MissingQuery),
    Operation("restart", "POST", "/v1/restarts", "write",
              "Hide lower attempts in a range of a run, and keep them out of it", api.Restarted,
              api.RestartOrder, AtSite,
              example={"selector": {"expver": "0002", "date": "20300108/to/.."}, "attempt": 2}),
    Operation("extend", "POST", "/v1/expiry", "write",
              "Lengthen the expiry of a simulation's steps", api.Extended, api.Extension, AtSite),
    Operation("copy", "POST", "/v1/copies", "write",
              "Copy a run to this site from the others", None, api.CopyOrder, AtSite,
              (api.JSON_LINES,), {"selector": {"expver": "0002"}, "expires": "1y"}),
    Operation("mirror", "POST", "/v1/mirrors", "write",
              "Keep copying a run to this site, with its later steps", Mirror, MirrorOrder, AtSite,
              example={"selector": {"expver": "0002"}, "expires": "1y"}),
    Operation("listMirrors", "GET", "/v1/mirrors", "read",
              "List this site's mirrors, and how far each lags", list[Mirror], None, AtSite),
    Operation("endMirror", "DELETE", "/v1/mirrors", "write",
              "End one of this site's mirrors", Mirror, None, MirrorQuery),
    Operation("release", "POST", "/v1/releases", "write",
              "Free one site's copy of a run that other sites keep", None, api.ReleaseOrder, AtSite,
              (api.JSON_LINES,), {"selector": {"expver": "0002", "site": "orca"}}),
    Operation("withdraw", "POST", "/v1/withdrawals", "write",
              "Take steps out of answers", api.Withdrawn, api.Withdrawal, AtSite,
              example={"selector": {"expver": "0002", "date": "20300107"}, "reason": "a slip"}),
    Operation("reinstate", "POST", "/v1/reinstatements", "write",
              "Put withdrawn steps back in answers", api.Reinstated, api.Reinstatement, AtSite,
              example={"selector": {"expver": "0002", "date": "20300107"}}),
    Operation("describe", "POST", "/v1/descriptions", "write",
              "Give a stored simulation its credits", api.Credited, api.Description,
              example={"simulation": {"expver": "0002"}, "credits": {"licence": "CC-BY-4.0"}}),
    Operation("declare", "POST", "/v1/schedules", "write",
              "Correct a stored simulation's schedule", api.Declared, api.Declaration,
              example={"simulation": {"expver": "0002"}, "schedule": "6h"}),
    Operation("publish", "POST", "/v1/publications", "write",
              "Let every reader see a project's simulation", api.Published, api.Publication,
              AtSite),
    Operation("usage", "GET", "/v1/usage", "read",
              "Count requests and bytes by run, project and analyst", Usage, None, UsageQuery),
    Operation("setQuota", "PUT", "/v1/admin/quotas", "admin",
              "Limit what a project keeps at this site", ProjectUse, QuotaOrder),
    Operation("readToken", "POST", "/v1/read-token", "read",
              "Get a short-lived token that only reads what the caller may", IssuedToken),
    Operation("issueToken", "POST", "/v1/admin/tokens", "admin",
              "Issue a token", IssuedToken, TokenOrder, example={"subject": "ana"}),
    Operation("revoke", "POST", "/v1/admin/revocations", "admin",
              "Revoke one token, or all of a subject's so far", Revoked, Revocation,
              example={"subject": "ana"}),
    Operation("readmit", "POST", "/v1/admin/readmissions", "admin",
              "Let a revoked subject sign in again", Revoked, Readmission,
              example={"subject": "ana"}),
    Operation("listTokens", "GET", "/v1/admin/tokens", "admin",
              "List the unexpired tokens and sign-ins", TokenList),
    Operation("drain", "POST", "/v1/admin/drain", "admin",
              "Move a node's copies elsewhere", DrainOrder, DrainOrder),
    Operation("maintenance", "POST", "/v1/admin/maintenance", "admin",
              "Begin or end the site's maintenance", MaintenanceReceipt, MaintenanceOrder),
    Operation("acceptClocks", "POST", "/v1/admin/accept-clocks", "admin",
              "Believe the site's clocks after a jump", AcceptedTime),
    Operation("seal", "POST", "/v1/admin/seal", "admin",
              "Seal now whatever can be. Repeat it until nothing waits", SealProgress, SealOrder),
    Operation("reload", "POST", "/v1/admin/reload", "admin",
              "Reread nodes, sites, routes and sign-in from the config", Reloaded),
    Operation("moveCatalog", "POST", MOVE_PATH, "admin",
              "Only for `cubelake catalog move`, which needs the secret", MoveOrder, MoveOrder),
    Operation("resumeSite", "POST", RESUME_PATH, "admin",
              "Only for `cubelake site resume`, which needs the secret", Awaited, ResumeOrder),
]
# fmt: on
