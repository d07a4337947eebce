"""MARS text selects what metkit, ECMWF's own parser, expands it to."""

import json
import random
import subprocess
import sys
from functools import cache
from pathlib import Path

import pytest
import yaml

from cubelake.errors import BadRequest
from cubelake.query import parse_request
from cubelake.query.parse.spelling import canonical_key, parse_step

OTHERS = "class=od,type=fc,stream=oper,levtype=pl,levelist=500,param=130,date=20200101,expver=1"
# scripts/test installs it apart, since it cannot share a process with the newest ecCodes.
METKIT = Path(__file__).parents[2] / ".tools" / "metkit"
LANGUAGE = METKIT / "metkitlib" / "share" / "metkit" / "language.yaml"
PARSER = """
import json, os, sys, pymetkit
answers = open(os.dup(1), "w")
os.dup2(2, 1)  # for its warnings
for key, text in map(json.loads, sys.stdin):
    [request] = pymetkit.parse_mars_request(text)
    values = [request[key]] if isinstance(request[key], str) else list(request[key])
    print(json.dumps(values), file=answers, flush=True)
"""


@cache
def parser():
    command, pipe = [sys.executable, "-S", "-c", PARSER], subprocess.PIPE
    return subprocess.Popen(command, cwd=METKIT, stdin=pipe, stdout=pipe, text=True)


def metkits(key, text):
    keys = dict(pair.split("=") for pair in OTHERS.split(",")) | {key: text}
    request = "retrieve," + ",".join(f"{name}={value}" for name, value in keys.items())
    print(json.dumps([key, request]), file=parser().stdin, flush=True)
    return json.loads(parser().stdout.readline())


def selected(key, text):
    request = parse_request(f"{key}={text}")
    if key == "step":
        parts = [(part.timespan, part.step or request.axes[key]) for part in request.parts]
        return {(span, end) for span, steps in parts for end in steps.listed.tolist()}
    if key in request.axes:
        return set(request.axes[key].listed.tolist())
    return set(request.keys[key].listed) if key in request.keys else request.feature


def assert_agrees(key, text):
    assert selected(key, text) == selected(key, "/".join(metkits(key, text))), f"{key}={text}"


@pytest.mark.parametrize(
    ("key", "texts"),
    [
        ("step", "0-24/to/48-72 0-6/to/24/by/6 0-6/to/24 0-6/to/27/by/6 0/to/18-24/by/6 6-6 0-1d"),
        ("step", "48-72/to/0-24/by/-24 0-30m/to/2/by/30m 0:30 1.5 1h30m 012 24/to/0/by/6"),
        ("time", "6 630 6:30 6h 30m 006 0/to/23/by/100 0000/to/0100/by/0030"),
        ("date", "2020-01-31 2020-032 20200227/to/20200302/by/2 20200110/to/20200101/by/-4"),
        ("levelist", "500.0 1000/to/100/by/-300 1/to/9/by/4/20"),
        ("param", "130.128 130.0 1.228"),
        ("expver", "1 ab ABCD"),
        ("stream", "da DA ef"),
        ("area", "europe e 50/0/40/10"),
    ],
)
def test_spellings_and_ranges(key, texts):
    for text in texts.split():
        assert_agrees(key, text)


def test_random_ranges_of_periods():
    draw = random.Random(13)
    for _ in range(200):
        start, last = (3 * n for n in draw.sample(range(20), 2))
        length, last_length = draw.choice([1, 6, 24]), draw.choice([0, 1, 6, 24])
        by = draw.choice(["", "/by/3", "/by/6", "/by/24", "/by/90m"])
        assert_agrees("step", f"{start}-{start + length}/to/{last}-{last + last_length}{by}")


def entries(definition):
    """Each list of a value and its other words, however deep in the definition."""
    if isinstance(definition, dict):
        for name, inner in definition.items():
            if name == "values":
                yield from (entry for entry in inner if isinstance(entry, list))
            else:
                yield from entries(inner)
    elif isinstance(definition, list):
        for inner in definition:
            yield from entries(inner)


def test_every_one_word_synonym_of_the_keys_that_name_fields():
    fields = yaml.load(LANGUAGE.read_text(), yaml.BaseLoader)["_field"]
    for key, definition in fields.items():
        assert {canonical_key(alias) for alias in definition.get("aliases", [])} <= {key}
    keys = "class type stream levtype domain origin experiment month product section"
    pairs = [
        (key, value, word)
        for key in keys.split()
        for value, *words in entries(fields[key])
        for word in words
        if " " not in word
    ]
    assert len(pairs) > 150
    assert [
        pair for pair in pairs if selected(pair[0], pair[1]) != selected(pair[0], pair[2])
    ] == []


def test_off_and_archived_values_leave_a_key_out():
    text = "param=2t, levelist=OFF, step=off, area=off, grid=av, resol=av, database=fdb"
    assert parse_request(text) == parse_request({"param": "2t", "number": ["off"]})
    assert parse_request(text) == parse_request("param=2t")


def test_dates_with_slashes_and_hindcast_dates():
    assert selected("date", "1991/02/03/to/1991/2/5/by/1") == selected(
        "date", "19910203/19910204/19910205"
    )
    assert selected("hdate", "2020-01-31/to/2020-02-02/by/2") == {"20200131", "20200202"}


def test_the_listed_differences():
    assert metkits("step", "0-24/to/0-72") == ["0-24"]
    assert selected("step", "0-24/to/0-72") == selected("step", "0-24/0-48/0-72")
    assert metkits("step", "0/to/30") == ["0", "12", "24"]
    assert parse_request("step=0/to/30").axes["step"].spans == ((0, parse_step("30")),)
    for text in ("200101", "jan"):
        assert metkits("date", text)
        with pytest.raises(BadRequest, match="not a date"):
            selected("date", text)
