"""Random requests of a GRIB run with parts removed, and of its twin in each calendar.

What is delivered and what is listed add up to what was asked, by each way of reading.
"""

import random
from itertools import product

import numpy as np
import pytest

from cubelake.model.calendars import BY_NAME, GREGORIAN
from tests.as_a_user import POINT, grib, lake

NAMES = "param", "levelist", "number", "date"
PARAMS, LEVELS, MEMBERS, DAYS = (130, 131), (500, 850), (1, 2, 3), range(3, 15)
NEVER_SAVED = 132, 700, 4
TWINS = [(name, 2001) for name in BY_NAME] + [(GREGORIAN.name, 1), ("noleap", 1)]
EVERY = list(product(PARAMS, LEVELS, MEMBERS, DAYS))  # Days are those of January.
UNSENT = {key for key in EVERY if key[:3] == (131, 850, 3) or key[::3] == (130, 6)}
UNSENT |= {key for key in EVERY if key[2] == 2 and key[3] > 12} | {(130, 500, 1, 8)}
WITHDRAWN = {key for key in EVERY if key[3] == 10 and key[2] == 1}
STORED = set(EVERY) - UNSENT - WITHDRAWN


def expver_of(twin):
    return f"{TWINS.index(twin) + 1:04}"


def date_of(twin, day):
    return f"{twin[1]:04}01{day:02}"


@pytest.fixture(scope="module")
def client():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for twin in TWINS:
            run = {"expver": expver_of(twin)}
            fields = [
                grib(date_of(twin, day), param=param, level=level, number=member, **run)
                for param, level, member, day in sorted(set(EVERY) - UNSENT, key=lambda k: k[3])
            ]
            client.ingest(fields, set={} if twin[0] == GREGORIAN.name else {"calendar": twin[0]})
            client.withdraw(run | {"number": 1, "date": date_of(twin, 10)}, reason="wrong")
        yield client


def draw(dice):
    """Returns the keys asked for, and what makes a twin's request for them."""
    axes, request = [], {}
    for name, values, never in zip(NAMES, (PARAMS, LEVELS, MEMBERS), NEVER_SAVED, strict=False):
        some = dice.sample(values, dice.choice([1, 1, 2])) + [never] * (dice.random() < 0.1)
        is_all = name != "param" and dice.random() < 0.25
        axes.append(values if is_all else some)
        request[name] = "all" if is_all else "/".join(map(str, some))
    asked = set(product(*axes))
    if "all" not in request.values() and dice.random() < 0.3:
        pairs = dice.sample(list(product(*axes[:2])), min(2, len(axes[0]) * len(axes[1])))
        asked = {key for key in asked if key[:2] in pairs}
        only = "|".join(f"param:{param}+levelist:{level}" for param, level in pairs)
        request = {"only": only, "number": request["number"]}
    first, how = dice.randint(1, 16), dice.choice(["list", "range", "valid"])
    days = range(first, first + dice.choice([1, 2, 3, 9]))
    days = sorted(dice.sample(days, min(3, len(days)))) if how == "list" else days

    def request_of(twin):
        dates = [date_of(twin, day) for day in days]
        text = "/".join(dates) if how == "list" else f"{dates[0]}/to/{dates[-1]}"
        return request | {"expver": expver_of(twin), "valid" if how == "valid" else "date": text}

    return {(*key, day) for key in asked for day in days}, request_of


def key_of(keys):
    return (*(int(keys[name]) for name in NAMES[:3]), int(keys["date"]) % 100)


def is_among(value, text, read=int):
    words = text.split("/")
    if "to" in words:
        stride = int(words[4]) if "by" in words else 1
        return value in range(read(words[0]), read(words[2]) + 1, stride)
    return text == "all" or value in map(read, words)


def is_listed(key, missing):
    def day_of(word):
        return int(word.partition("T")[0][-2:])

    return any(
        all(is_among(key[at], entry.key.get(name, "all")) for at, name in enumerate(NAMES[:3]))
        and is_among(key[3], entry.key.get("date") or entry.key["valid"], day_of)
        for entry in missing
    )


@pytest.mark.parametrize("seed", range(24))
def test_what_is_delivered_and_what_is_listed_add_up(client, seed):
    asked, request_of = draw(random.Random(seed))
    for twin in TWINS:
        request = request_of(twin)
        result = client.extract(request, feature=POINT, partial=True)
        listing = client.keys(request, partial=True, whole=True)
        for keys, missing in (
            ([field.key for field in result.fields()], result.missing),
            (list(listing), listing.missing),
        ):
            assert sorted(map(key_of, keys)) == sorted(asked & STORED), request
            assert {key for key in asked if is_listed(key, missing)} == asked - STORED, request
        if asked & STORED:
            view = client.open_dataset(request, feature=POINT, partial=True)
            assert (view.attrs["partial"] == "true") == bool(asked - STORED), request
            values = sum(int(np.isfinite(own.values).sum()) for own in view.data_vars.values())
            assert values == len(asked & STORED), request
