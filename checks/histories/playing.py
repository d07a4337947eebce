"""Plays one seeded history on a real lake, and compares it with the model after each call."""

import random
from typing import Any

import eccodes
import numpy as np

from checks.histories.model import DAYS, MEMBERS, PARAMS, SITES, Call, Key, Run
from cubelake.errors import Conflict, NotFound

KINDS = ("ingest", "ingest", "supersede", "replace", "withdraw", "withdraw", "reinstate", "copy")


def draw(dice: random.Random, kind: str, highest: int) -> Call:
    members, params, days = (
        tuple(sorted(dice.sample(values, dice.randint(1, len(values)))))
        for values in (MEMBERS, PARAMS, DAYS)
    )
    site = dice.choice([*SITES, None] if kind in ("withdraw", "reinstate") else SITES)
    attempt = max(1, highest + dice.choice([-1, 0, 0, 0, 1]))
    return Call(kind, members, params, days, site, attempt)


def message(name: str, key: Key, version: int) -> bytes:
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib1")
    keys = {"localDefinitionNumber": 1, "class": "ea", "stream": "enda", "type": "an"}
    keys |= {"expver": name}
    keys |= {"number": key[0], "paramId": key[1], "dataDate": 20200100 + key[2], "dataTime": 0}
    for what, value in keys.items():
        eccodes.codes_set(handle, what, value)
    eccodes.codes_set_values(
        handle, np.full(eccodes.codes_get_size(handle, "values"), version, float)
    )
    content: bytes = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return content


def selector(name: str, call: Call) -> dict[str, Any]:
    dates = [str(20200100 + day) for day in call.days]
    return {"expver": name, "number": list(call.members), "param": list(call.params), "date": dates}


def send(lake: Any, name: str, call: Call, messages: list[bytes]) -> None:
    if call.kind == "withdraw":
        lake.withdraw(selector(name, call), "a check", site=call.site)
    elif call.kind == "reinstate":
        lake.reinstate(selector(name, call), site=call.site)
    elif call.kind == "copy":
        lake.copy(selector(name, call), call.site)
    else:
        how = {} if call.kind == "ingest" else {call.kind: True}
        lake.ingest(messages, site=call.site, attempt=call.attempt, **how)


def play(cluster: Any, seed: int, length: int = 10) -> list[str]:
    """The history up to its first disagreement, or nothing if the lake agrees throughout."""
    dice, run, name = random.Random(seed), Run(), np.base_repr(seed, 36).lower().zfill(4)
    sent: dict[bytes, tuple[Key, int]] = {}
    told = []
    everything = {"expver": name, "number": "all", "param": "all", "date": "all"}
    for version in range(length):
        kind = dice.choice(KINDS) if version else "ingest"
        call = draw(dice, kind, max(run.attempts.values(), default=1))
        told.append(str(call))
        messages = {message(name, key, version): (key, version) for key in call.fields}
        sent |= messages
        before = [run.readable(site) for site in SITES]
        allowed = run.apply(call, version)
        with cluster.connect() as lake:
            try:
                send(lake, name, call, list(messages))
                if not allowed:
                    return [*told, "was accepted, but is a conflict"]
            except (Conflict, NotFound) as error:
                if before != [run.readable(site) for site in SITES]:
                    return [*told, f"was refused: {error!r}"]
            try:
                found = lake.download(everything, partial=True).messages()
            except NotFound:
                found = []
        got, due = sorted(sent[bytes(one)] for one in found), sorted(run.readable().items())
        if got != due:
            return [*told, f"the lake gives {got}", f"the model has {due}"]
    return []
