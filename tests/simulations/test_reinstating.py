"""Each field has a state of its own, whatever is done to the rest of its step."""

import random
from collections import defaultdict

import pytest

from cubelake.catalog import records
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.model.field import Variable
from cubelake.model.moments import DAY
from tests.catalog import test_history_against_a_model as format_2
from tests.simulations.older_readers import read_hidings_as_format_3
from tests.simulations.paper import NAME, Site, date

KEYS = [(member, param) for member in "12" for param in ("167", "165")]
VARIABLES = [
    Variable({"expver": NAME, "number": member, "param": param, "gridspec": "g"}, ("date",))
    for member, param in KEYS
]
DAYS = [1, 2, 3]


def readable(site, as_of=None):
    found = {(n, d): site.state.locate(n, (d * DAY, 0), as_of) for n in range(4) for d in DAYS}
    return {key: saved.address for key, saved in found.items() if saved}


def random_history(site, seed):
    """Yields, after each call, the fields that the manual says can be read."""
    dice, shown, withdrawn = random.Random(seed), {}, {}
    owners, top = defaultdict(int), 1
    for now in range(100, 125):
        act, day = dice.choice("sscwwrra"), dice.choice(DAYS)
        members = dice.choice(["1", "2", "12"])
        params = dice.choice([["167"], ["165"], ["167", "165"]])
        own = [n for n, (member, param) in enumerate(KEYS) if member in members and param in params]
        if act in "wr":
            days = dice.choice([[day], DAYS])
            call = site.withdraw if act == "w" else site.reinstate
            call(days, now, number=list(members), param=params)
            source, target = (shown, withdrawn) if act == "w" else (withdrawn, shown)
            for key in source.keys() & {(n, d) for n in own for d in days}:
                target[key] = source.pop(key)
        elif own := [n for n in own if act != "s" or not site.holds(day, n)]:
            top += act == "a"
            restart = act == "a" and dice.random() < 0.5
            days = [d for d in DAYS if d == day or (restart and d > day)]
            taken = {(KEYS[n][0], d) for n in own for d in days if owners[KEYS[n][0], d] < top}
            owners.update(dict.fromkeys(taken, top))
            if taken and not restart and (len(own) < 2 * len(members) or site.view.format < 5):
                site.restart(day, now, top, own, onwards=False)
            site.save(day, now, members=own, attempt=top, restart=restart, replace=act == "c")
            for fields in shown, withdrawn:
                for n, d in list(fields):
                    if (KEYS[n][0], d) in taken or (n in own and d == day):
                        del fields[n, d]
            shown |= {(n, day): site.holds(day, n).address for n in own}
        yield dict(shown)


def take_up_format_4(site):
    site.apply(records.Upgrade(4))
    site.state = State(0, site.state.index, site.state.pack())
    site.view = View(site.state)


@pytest.mark.parametrize("seed", range(40))
def test_random_withdrawals_corrections_and_restarts_follow_the_manual(seed):
    site, past = Site("orca", variables=VARIABLES), {}
    for expected in random_history(site, seed):
        assert readable(site) == expected
        past[site.state.index] = expected
    assert all(readable(site, entry) == then for entry, then in past.items())


@pytest.mark.parametrize("seed", range(20))
def test_an_upgrade_changes_no_snapshot_and_no_event(seed, monkeypatch):
    site, past = Site("orca", variables=VARIABLES, version=3), {}
    try:
        for _ in random_history(site, seed):
            past[site.state.index] = readable(site)
    except AssertionError:  # Format 3 turns down some sound commits.
        pass

    def events():
        changes = site.view.changes(NAME, Bookmark().unheard(site.view.last_change(NAME)))
        return [(c.kind, c.moment, c.variables, c.hiding and c.hiding.reason) for c in changes]

    with monkeypatch.context() as patch:
        read_hidings_as_format_3(patch)
        told = events()
    take_up_format_4(site)
    site.upgrade()
    assert all(readable(site, entry) == then for entry, then in past.items())
    assert events() == told


@pytest.mark.parametrize("version", [3, 4])
def test_correcting_a_field_spares_its_withdrawn_neighbour(version):
    site = Site("orca", variables=VARIABLES, version=version)
    site.save(1, 100)
    neighbour = site.holds(1, 1).address
    site.withdraw([1], 101)
    site.reinstate([1], 102, param="167")
    site.save(1, 103, members=[0], replace=True)
    take_up_format_4(site)
    site.reinstate([1], 104, param="165")
    assert readable(site).get((1, 1)) == neighbour


@pytest.mark.parametrize("version", [3, 4])
def test_a_restart_takes_a_withdrawn_field_beside_a_corrected_one(version):
    site = Site("orca", variables=VARIABLES, version=version)
    site.save(2, 100, attempt=1)
    site.withdraw([2], 101, param="165")
    site.save(2, 102, members=[0], replace=True)
    site.save(1, 103, attempt=2, restart=True)
    take_up_format_4(site)
    site.reinstate(DAYS, 104)
    assert readable(site).keys() == {(0, 1), (1, 1)}


@pytest.mark.parametrize("version", [3, 4])
def test_the_version_that_was_withdrawn_last_comes_back(version):
    site = Site("orca", variables=VARIABLES, version=version)
    site.save(1, 100)
    site.save(2, 101)
    site.withdraw([1], 102)
    site.save(1, 103)
    site.save(3, 104)
    good = readable(site)
    site.withdraw(DAYS, 105)
    site.reinstate(DAYS, 106)
    assert readable(site) == good


@pytest.mark.parametrize("version", [3, 4])
def test_a_withdrawn_field_stays_hidden_once_its_successor_has_expired(version):
    site = Site("orca", variables=VARIABLES, version=version)
    site.save(1, 100)
    site.apply(records.Lengthen(NAME, 1, 1, 3e9))
    site.withdraw([1], 101)
    site.save(1, 102)
    take_up_format_4(site)
    site.apply(records.Expire(2e9))
    site.reinstate([1], 103)
    assert not readable(site)


@pytest.mark.parametrize("expired_version_is_later", [True, False])
def test_an_upgrade_tells_whether_an_expired_version_came_later(expired_version_is_later):
    site = Site("orca", variables=VARIABLES, version=3)
    for now in 100, 102:
        site.save(1, now)
        if (now == 100) == expired_version_is_later:
            site.apply(records.Lengthen(site.holds(1).stream.name, 1, 1, 3e9))
        site.withdraw([1], now + 1)
    site.apply(records.Expire(2e9))
    take_up_format_4(site)
    site.reinstate([1], 104)
    assert bool(readable(site)) != expired_version_is_later


def test_a_reinstated_field_lasts_as_long_as_its_step():
    site = Site("orca", variables=VARIABLES)
    site.save(1, 100, members=[0])
    site.save(1, 101, members=[1])
    site.withdraw([1], 102, param="165")
    site.apply(records.Lengthen(NAME, 1, 1, 3e9))
    site.reinstate([1], 103)
    site.apply(records.Expire(2e9))
    assert readable(site).keys() == {(0, 1), (1, 1)}


@pytest.mark.parametrize("version", [3, 4])
def test_a_correction_supersedes_what_another_site_has_withdrawn(version):
    orca, lynx = (Site(name, variables=VARIABLES, version=version) for name in ("orca", "lynx"))
    orca.save(1, 100)
    lynx.save(1, 101)
    orca.withdraw([1], 102)
    lynx.hear(orca)
    lynx.save(1, 103, members=[0], replace=True)
    orca.hear(lynx)
    take_up_format_4(orca)
    orca.reinstate([1], 104)
    assert readable(orca).keys() == {(1, 1)}


def test_an_upgrade_supersedes_what_a_restart_of_format_2_found_withdrawn():
    site = format_2.Site()
    site.commit([(0, day) for day in range(5)])
    format_2.withdraw(site, {"expver": NAME, "date": [date(1), date(4)]})
    site.commit([(0, 2), (0, 3)], restarts=[format_2.restart(2, issued=1.0)])
    format_2.withdraw(site, {"expver": NAME, "date": date(3)})
    site.apply(records.Upgrade(4))
    site.apply(as_paper_site(site).order("reinstate", range(5), 100))
    assert sorted(day for _, day in site.read()) == [0, 1, 2, 3]


def as_paper_site(older):
    site = Site("")
    site.state, site.view = older.state, older.view
    return site
