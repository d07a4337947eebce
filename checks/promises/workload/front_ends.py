"""Readers through EDR and the Polytope protocol, over bare HTTP. Each asks for one point."""

import json
import random
import re
from datetime import timedelta
from typing import Any
from urllib.parse import urlencode, urljoin, urlsplit

import msgspec
import numpy as np

from checks.promises.census import messages_in
from checks.promises.record import (
    FIRST_DATE,
    Collections,
    Key,
    Read,
    Selection,
    day_of,
    digest_values,
)
from checks.promises.workload.clients import Clients
from checks.promises.workload.readers import NO_KEY, spell, whole_stream
from cubelake import Unavailable
from cubelake.errors import Missing, NotFound

PATIENCE = 100.0  # for one answer
COLLECTION = "d1_climate-dt_scenariomip_ssp3-7.0_g{}_icon_r{}_clte_{}_sfc_standard"
PARAM_IDS = {"2t": 167, "msl": 151, "10u": 165, "10v": 166}


def read_edr(clients: Clients, dice: random.Random, pace: float) -> None:
    while clients.rest(dice, 2 * pace):
        if dice.random() < 0.1:
            _list_collections(clients, dice)
        elif selection := _one_simulation(clients, dice):
            _query(clients, dice, selection)


def read_polytope(clients: Clients, dice: random.Random, pace: float) -> None:
    while clients.rest(dice, 3 * pace):
        if selection := _one_simulation(clients, dice):
            _retrieve(clients, dice, selection)


def _one_simulation(clients: Clients, dice: random.Random) -> Selection | None:
    """Up to its head or past it, and back into what has expired or is at another site."""
    progress = clients.pick_stream(dice)
    last = max(1, progress.saved + dice.choice([0, 0, 0, 1, 2, -3]))
    first = max(1 - progress.stream.first_day, last - dice.choice([0, 1, 4, 12, 40]))
    selection = whole_stream(progress, range(first, last + 1))
    if dice.random() < 0.3:
        selection.params = None
    if dice.random() < 0.4:
        selection.days = None
    return selection if progress.saved else None


def _any_point(dice: random.Random) -> dict[str, Any]:
    return {"type": "timeseries", "points": [[dice.uniform(-89, 89), dice.uniform(-180, 180)]]}


def _list_collections(clients: Clients, dice: random.Random) -> None:
    call = Collections(entry=clients.pick_entry(dice))
    pattern = re.compile(COLLECTION.format(r"(\d+)", r"(\d+)", clients.expver))
    with clients.calling(call):
        listing = _get(clients, dice, call.entry, "/edr/collections")
        named = (pattern.fullmatch(each["id"]) for each in listing["collections"])
        call.simulations = [(int(name[1]), int(name[2])) for name in named if name]
        call.marked_partial = listing.get("cubelake:partial", False)


def _query(clients: Clients, dice: random.Random, selection: Selection) -> None:
    feature, allow_partial = _any_point(dice), dice.random() < 0.6
    ((latitude, longitude),) = feature["points"]
    query = {"coords": f"POINT({longitude:.17f} {latitude:.17f})"}
    if selection.params:
        query["parameter-name"] = ",".join(map(str, selection.params))
    if selection.days:
        ends = (FIRST_DATE + timedelta(day) for day in (selection.days[0], selection.days[-1]))
        query["datetime"] = "/".join(f"{end}T00:00:00Z" for end in ends)
    elif dice.random() < 0.6:
        query["datetime"] = dice.choice([f"{FIRST_DATE}/..", "../.."])
    if allow_partial:
        query["partial"] = "true"
    assert selection.realizations
    name = COLLECTION.format(selection.generation, selection.realizations[0], clients.expver)
    call = Read(
        verb="extract",
        front_end="EDR",
        entry=clients.pick_entry(dice),
        selection=selection,
        request=query | {"collection": name, "feature": feature},
        allow_partial=allow_partial,
    )
    with clients.calling(call):
        path = f"/edr/collections/{name}/position?{urlencode(query)}"
        answer = _get(clients, dice, call.entry, path)
        call.marked_partial = answer["cubelake:partial"]
        call.missing = msgspec.convert(answer["cubelake:missing"], list[Missing])
        _note_coverages(call, answer["coverages"])


def _retrieve(clients: Clients, dice: random.Random, selection: Selection) -> None:
    """CoverageJSON, or GRIB, which has no place for a mark and so must be complete."""
    request, whole = spell(selection, clients.expver, dice), dice.random() < 0.3
    call = Read(
        verb="download" if whole else "extract",
        front_end="Polytope",
        entry=clients.pick_entry(dice),
        selection=selection,
        request=request if whole else request | {"feature": _any_point(dice)},
        allow_partial=not whole and dice.random() < 0.6,
    )
    asked = call.request | ({"partial": True} if call.allow_partial else {})
    body = json.dumps({"verb": "retrieve", "request": json.dumps(asked)}).encode()
    with clients.calling(call):
        result = clients.at_any_gateway(dice, call.entry, lambda url: _job(clients, url, body))
        if whole:
            call.fields = [(NO_KEY, found.digest) for found in messages_in(result)]
            return
        coverages = json.loads(result)["coverages"]
        about = coverages[0]["mars:metadata"]
        call.marked_partial = about.get("partial") == "true"
        if "filled_in" in about:
            call.unheard, call.filled_in = (about[n].split(",") for n in ("unheard", "filled_in"))
        call.missing = msgspec.json.decode(about.get("missing", "[]"), type=list[Missing])
        _note_coverages(call, coverages)
        call.fields = sorted(set(call.fields))  # grids that share the cell repeat each other


def _job(clients: Clients, url: str, body: bytes | None) -> bytes:
    """Submit, poll and download. A gateway that restarts forgets its jobs."""
    path = "/api/v1/requests/cubelake"
    while True:
        try:
            with clients.target.get(url, path, {}, PATIENCE, body) as response:
                content = response.read()
        except NotFound as error:
            raise (error if body else Unavailable(f"the job is gone: {error}")) from None
        if response.status == 200:
            return content
        onward = urlsplit(urljoin(url + path, response.headers["Location"]))
        path, body = onward._replace(scheme="", netloc="").geturl(), None


def _note_coverages(call: Read, coverages: list[dict[str, Any]]) -> None:
    """A series on several grids has a coverage for each, with null where another has the field."""
    assert call.selection.realizations
    simulation = call.selection.generation, call.selection.realizations[0]
    blanks = set()
    for coverage in coverages:
        days = [day_of(when[:10]) for when in coverage["domain"]["axes"]["t"]["values"]]
        for name, along in coverage["ranges"].items():
            for day, value in zip(days, along["values"], strict=True):
                key = Key(*simulation, PARAM_IDS[name], day)
                if value is None:
                    blanks.add(key)
                else:
                    call.fields.append((key, digest_values(np.array([value], float))))
    call.blanks = sorted(blanks - {key for key, _ in call.fields})


def _get(clients: Clients, dice: random.Random, entry: str, path: str) -> Any:
    def get(url: str) -> bytes:
        with clients.target.get(url, path, {}, PATIENCE) as response:
            return response.read()

    return json.loads(clients.at_any_gateway(dice, entry, get))
