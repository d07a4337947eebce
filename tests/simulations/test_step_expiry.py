"""A step has one expiry under any number of names."""

import inspect
import sys

from cubelake.catalog.records import Commit, Lengthen
from cubelake.model.field import Variable
from tests.simulations import paper

NAMES = [f"level-{at}" for at in range(60)]


def test_an_extension_reaches_many_names_without_recursion(monkeypatch):
    keys = {"expver": paper.NAME, "param": "130", "gridspec": "g"}
    variables = [Variable(keys | {"levelist": str(at)}, ("date",)) for at in range(len(NAMES))]
    site = paper.Site("orca", variables=variables)
    for number, name in enumerate(NAMES):
        monkeypatch.setattr(paper, "NAME", name)
        site.save(0, 1.0, members=[number])
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(len(inspect.stack()) + len(NAMES))
    try:
        site.apply(Commit([], [Lengthen(NAMES[0], 1, 1, 1e12)], {}))
    finally:
        sys.setrecursionlimit(limit)
    assert {site.view.stream(name).expiry(1) for name in NAMES} == {1e12}
