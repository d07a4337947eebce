"""The judge against a model that handles one key at a time, in sets."""

from collections import Counter
from datetime import datetime, timedelta
from functools import reduce
from itertools import product
from math import gcd
from random import Random

import pytest

from cubelake.errors import BadRequest
from cubelake.model.moments import EPOCH
from cubelake.query import Schedule
from tests.query.lake import Lake, as_moments, variable

SITES = ("kestrel", "orca", "lynx")
START = datetime(2020, 2, 25)
UNIVERSE = {
    "model": ["a", "b", "c"],
    "param": ["130", "167"],
    "date": range(12),
    "time": [0, 6, 12, 18],
    "step": [0, 1, 2],
}
NAMES = list(UNIVERSE)


def spell(name, value):
    if name == "date":
        return f"{START + timedelta(value):%Y%m%d}"
    return f"{value:02}00" if name == "time" else str(value)


def read(name, text):
    if name == "date":
        return (datetime.strptime(text, "%Y%m%d") - START).days
    return {"time": lambda t: int(t) // 100, "step": int}.get(name, str)(text)


def expand(key):
    """The keys that an entry stands for, read with no help from the parser."""
    columns = []
    for name in NAMES:
        words, values = key[name].split("/"), []
        while words:
            if words[1:2] == ["to"]:
                assert words[3] == "by"
                by = int(words[4]) // (100 if name == "time" else 1)
                values += range(read(name, words[0]), read(name, words[2]) + 1, by)
                del words[:5]
            else:
                word = words.pop(0)
                values.append(word if word == "all" else read(name, word))
        columns.append(values)
    return list(product(*columns))


def random_lake(random):
    lake, live, expired = Lake(), {s: set() for s in SITES}, {s: set() for s in SITES}
    for _ in range(random.randint(1, 8)):
        site, who = random.choice(SITES), (random.choice("ab"), random.choice(UNIVERSE["param"]))
        days = range(random.randint(0, 3), random.randint(6, 12), random.choice([1, 1, 2]))
        density = random.choice([1, 1, 0.9, 0.4])
        times = product(days, UNIVERSE["time"], UNIVERSE["step"])
        times = [when for when in times if random.random() < density]
        cut = random.choice([0, 0, len(times), random.randint(0, len(times))])
        moments = [
            (int((START + timedelta(day, hours=hour) - EPOCH).total_seconds()), step * 3600)
            for day, hour, step in times
        ]
        held = variable("date time step", model=who[0], param=who[1])
        lake.add(held, moments[cut:], moments[:cut], site)
        live[site] |= {who + when for when in times[cut:]}
        expired[site] |= {who + when for when in times[:cut]}
    held = [(site, at, *own) for site in lake.sites.values() for at, own in enumerate(site.held)]
    for site, at, one, readable, gone, _ in held:  # The model knows one schedule a variable.
        steps = {m for _, _, other, a, b, _ in held if other == one for m in a.pairs() + b.pairs()}
        site.held[at] = one, readable, gone, Schedule.of(as_moments(steps)).pack()
    return lake, live, expired


def random_request(random):
    """By key, a list of values, `all`, or for dates a range without `by`."""
    asked = {}
    for name, values in UNIVERSE.items():
        asked[name] = random.sample(list(values), random.randint(1, len(values)))
        if name in NAMES[2:] and random.random() < 0.15:
            asked[name] = "all"
    if random.random() < 0.4:
        asked["date"] = range(random.randint(0, 4), random.randint(8, 12))
    raw = {n: v if v == "all" else [spell(n, x) for x in v] for n, v in asked.items()}
    if isinstance(asked["date"], range):
        raw["date"] = f"{raw['date'][0]}/to/{raw['date'][-1]}"
    return asked, raw


def matches(asked, key):
    return all(asked[n] == "all" or value in asked[n] for n, value in zip(NAMES, key, strict=True))


def stride_of(values):
    return reduce(gcd, [value - min(values) for value in values])


def scheduled(keys):
    """Every key of one variable's even spacing. Runs at one time of day are equally long."""
    who, first = min(keys)[:2], min(keys)[2:4]
    days = stride_of([key[2] for key in keys]) or 1
    hours = stride_of([24 * key[2] + key[3] for key in keys]) or 24
    hours = hours if 24 % hours and hours % 24 else gcd(hours, 24)
    return {
        (*who, day, hour, step)
        for day, hour in product(range(first[0] % days, 12, days), range(24))
        if (24 * (day - first[0]) + hour - first[1]) % hours == 0
        for step in {key[4] for key in keys}
    }


def flatten(key):
    return tuple(read(name, key[name]) for name in NAMES)


@pytest.mark.parametrize("seed", range(20))
def test_missing_keys_are_exactly_those_asked_and_not_delivered(seed):
    random = Random(seed)
    for _ in range(20):
        lake, live, expired = random_lake(random)
        asked, raw = random_request(random)
        down = random.choice([[], [], [random.choice(SITES)]])
        up = [site for site in SITES if site not in down]
        known = set().union(*live.values(), *expired.values())
        delivered = {key for site in up for key in live[site] if matches(asked, key)}
        gone = {key for site in up for key in expired[site] if matches(asked, key)}

        def cell(key, asked=asked):
            return tuple("all" if asked[n] == "all" else v for n, v in zip(NAMES, key, strict=True))

        due, strangers, holes = set(), set(), set()
        for who in product(asked["model"], asked["param"]):
            own = {key for key in known if key[:2] == who}
            dates = asked["date"]
            if isinstance(dates, range):
                if not own:
                    strangers.add(who)
                    continue
                held = sorted({key[2] for key in own})
                stride = stride_of(held) or 1
                usual = 2 * sum(day + stride in held for day in held[:8]) >= len(held[:9]) - 1
                span = max(own)[2] - min(own)[2] + (max(own)[3] - min(own)[3]) / 24
                stride = stride if usual and span >= 4 * stride else 1
                dates = [day for day in dates if (day - held[0]) % stride == 0]
            axes = [["all"] if v == "all" else v for v in (dates, asked["time"], asked["step"])]
            due |= {who + when for when in product(*axes)}
            readable = {key for site in up for key in live[site] if key[:2] == who}
            if readable and "all" in asked.values():
                run = {key[2:] for site in up for key in live[site] if key[0] == who[0]}
                inside = {key for key in scheduled(own) if min(run) <= key[2:] <= max(run)}
                holes |= {key for key in inside - delivered if matches(asked, key)}
        unmet = due - set(map(cell, delivered | holes))
        expected = {(key, "expired") for key in gone if cell(key) in unmet or key in holes}
        expected |= {(key, "unreachable") for key, _ in expected if down}
        lacking = (unmet - set(map(cell, gone))) | (holes - gone)
        expected |= {(key, "unreachable" if down else "absent") for key in lacking}

        keys, verdict = lake.ask(raw, down)
        assert Counter(map(flatten, keys)) == Counter(delivered)
        listed, vague = Counter(), set()
        for entry in verdict.missing:
            if entry.count is None and is_selector(entry, asked):
                vague |= set(product(*(entry.key[name].split("/") for name in NAMES[:2])))
                continue
            covered = expand(entry.key)
            assert entry.count in (len(covered), None)
            listed.update((key, entry.reason) for key in covered)
        assert strangers <= vague
        if down and "all" in asked.values():
            assert vague == set(product(asked["model"], asked["param"]))
            assert set(listed) <= expected
            assert {pair for pair in expected if pair[0] in gone} <= set(listed)
        else:
            assert listed == Counter(expected)
            assert down or vague == strangers


def is_selector(entry, asked):
    dates = entry.key["date"]
    unresolved = "/to/" in dates and "/by/" not in dates
    return unresolved or (entry.reason == "unreachable" and "all" in asked.values())


@pytest.mark.parametrize("seed", range(5))
def test_a_left_out_key_is_refused_exactly_when_two_choices_deliver(seed):
    random = Random(seed)
    for _ in range(30):
        lake, live, _ = random_lake(random)
        asked, raw = random_request(random)
        del raw["model"]
        asked |= {"model": "all", "param": asked["param"][:1]}
        stored = {key for keys in live.values() for key in keys if matches(asked, key)}
        raw["param"] = asked["param"]
        if len({key[0] for key in stored}) > 1:
            with pytest.raises(BadRequest, match="model: a, b"):
                lake.ask(raw)
        elif stored:
            assert Counter(map(flatten, lake.ask(raw)[0])) == Counter(stored)
