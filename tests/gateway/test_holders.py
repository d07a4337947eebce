"""A site counts as a holder for every spelling of a request that matches its fields."""

import pytest

from cubelake.gateway.federation.holders import Holders
from cubelake.gateway.federation.summarizing import StreamReach
from cubelake.model.field import Variable
from cubelake.model.run_names import simulation_name
from cubelake.query import VariableIndex, parse_request
from cubelake.query.parse.spelling import SYNONYMS

SPELLINGS = [
    ("expver", "0001", "1"),
    ("expver", "abc", "abc"),
    ("expver", "AbCd", "AbCd"),
    ("expver", "0002", "1/to/3"),
    ("model", "IFS_NEMO", "ifs_nemo/icon"),
    ("experiment", "ssp3-7.0", "SSP3-7.0"),
    ("realization", "2", "02"),
    ("generation", "1", "all"),
    ("domain", "g", "g"),
    *(
        (key, one, other)
        for (key, word), to in SYNONYMS.items()
        for one, other in [(word, to), (to, word)]
    ),
]


def runs_found(key, stored, asked, project="", reader=()):
    variable = Variable({"class": "rd", "param": "167", key: stored}, ("date", "time"))
    holders, index, request = Holders("orca"), VariableIndex(), parse_request({key: asked})
    holders.note_summarized(
        "lynx", "s", StreamReach((simulation_name(variable),), None, False), project
    )
    index.add(0, variable)
    return len(index.match(request)), len(list(holders.runs_at("lynx", request, reader)))


def test_every_spelling_finds_the_run():
    assert [one for one in SPELLINGS if runs_found(*one) != (1, 1)] == []


def test_another_value_does_not():
    assert runs_found("expver", "0001", "0002") == runs_found("realization", "1", "2/3") == (0, 0)


@pytest.mark.parametrize(("reader", "found"), [((), 0), (("p2",), 0), (("p1",), 1), (None, 1)])
def test_only_members_find_a_projects_run(reader, found):
    assert runs_found("expver", "0001", "0001", "p1", reader) == (1, found)
