"""Whatever sites hear of each other and when, only a restart hides a field unseen."""

import contextlib
import itertools
import random

import pytest

from cubelake.catalog.records import Learn, StagePart
from cubelake.catalog.state.indexed import State
from cubelake.errors import Conflict
from cubelake.model.field import Variable
from cubelake.runs.attempts import claims_in
from cubelake.runs.record import RunName, RunRecord
from tests.simulations.paper import NAME, RUN, Site

DAYS, MEMBERS = range(1, 9), (0, 1)


@pytest.mark.parametrize("seed", range(40))
def test_every_site_keeps_exactly_the_fields_that_no_higher_attempt_has_restarted(seed):
    dice, sites = random.Random(seed), [Site(name) for name in ("kestrel", "orca", "lynx")]
    highest, saved = dict.fromkeys(itertools.product(DAYS, MEMBERS), 0), {}
    for now in range(100, 150):
        site, day, attempt = dice.choice(sites), dice.choice(DAYS), dice.randint(1, 6)
        members, restart = dice.choice([(0,), (1,), (0, 1)]), dice.random() < 0.15
        if dice.random() < 0.3:
            site.hear(dice.choice(sites), dice.choice([1, None]))
            continue
        taken = DAYS[day - 1 :] if restart else []
        with contextlib.suppress(Conflict):
            site.save(day, now, attempt=attempt, restart=restart, members=members)
            saved |= {(site, day, member): attempt for member in members}
        for step in itertools.product(taken, members):
            highest[step] = max(highest[step], attempt)
    for site, other in itertools.product(sites, sites):
        site.hear(other)
    for (site, day, member), attempt in saved.items():
        assert bool(site.holds(day, member)) == (attempt >= highest[day, member])
    assert sites[0].record == sites[1].record == sites[2].record
    for site in sites:
        assert State(1, site.state.index, site.state.pack()).tables.runs == site.state.tables.runs


def test_of_two_restarts_on_both_sides_of_a_cut_the_higher_wins_whenever_it_was_made():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1, attempt=3, restart=True)
    lynx.save(1, 4, attempt=2, restart=True)
    orca.hear(lynx)
    lynx.hear(orca)
    assert orca.holds(1) and not lynx.holds(1)
    with pytest.raises(Conflict, match="belongs to attempt 3"):
        lynx.save(2, 6, attempt=2)


@pytest.mark.parametrize("changes", [False, True])
def test_a_replay_behind_a_cut_hides_nothing(changes):
    sites = orca, lynx = Site("orca"), Site("lynx")
    for site in sites:
        site.save(1, 1, attempt=1)
    orca.save(1, 2, attempt=2, unchanged=() if changes else MEMBERS)
    lynx.save(1, 3, attempt=3, unchanged=MEMBERS)
    orca.hear(lynx)
    lynx.hear(orca)
    assert lynx.holds(1) and orca.holds(1)


@pytest.mark.parametrize("attempt", [1, None])
def test_a_job_with_variables_of_three_spacings_keeps_a_few_claims(attempt):
    variables = [Variable({"expver": NAME, "param": n, "gridspec": "g"}, ("date",)) for n in "123"]
    (site := Site("orca", variables=variables)).save(0, 0, members=[0, 1, 2], attempt=1)
    for day in range(1, 120):
        due = [number for number, spacing in enumerate([1, 6, 24]) if day % spacing == 0]
        site.save(day, day, members=due, attempt=attempt)
    assert len(claims_in(site.record.claims)) == 4


def test_an_order_that_comes_late_spares_what_was_saved_or_reinstated_since():
    site = Site("orca")
    for day in 1, 2, 3:
        site.save(day, day)
    late = site.order("withdraw", [1, 2, 3], 4)
    site.withdraw([1, 2], 5)
    site.save(1, 6)
    site.reinstate([2], 7)
    site.apply(late)
    assert [bool(site.holds(day)) for day in (1, 2, 3)] == [True, True, False]


def test_only_fields_that_nothing_has_replaced_are_reinstated():
    site = Site("orca")
    for day in 1, 2, 3, 4:
        site.save(day, day)
    site.save(1, 5, attempt=1, members=[0])
    site.withdraw([1, 2, 3, 4], 6)
    site.save(2, 7, members=[0])
    corrected = site.holds(2).address
    site.save(3, 8, attempt=2, restart=True, members=[1])
    site.withdraw([3], 9)
    site.reinstate([1, 2, 3, 4], 10)
    assert site.holds(2).address == corrected
    sequences = [
        [(one := site.holds(d, m)) and one.stream.name for d in (1, 3, 4)] for m in MEMBERS
    ]
    assert sequences[0][0] != "0001" and sequences[0][1:] == ["0001", "0001"]
    assert sequences[1][0] == "0001" and sequences[1][1] != "0001" and sequences[1][2] is None


def test_a_step_does_not_begin_under_one_name_while_it_waits_under_another():
    site = Site("orca")

    def stage(step, part, other):
        return site.apply(StagePart(step, part, 2, b"", b"", 9.0, 1.0, unless=[other]))

    assert stage("run 0 0\n?p", 0, "run 0 0") and not stage("run 0 0", 1, "run 0 0\n?p")
    assert stage("run 0 0\n?p", 1, "run 0 0")


@pytest.mark.parametrize(
    ("news", "owner"),
    [
        ([RunRecord(RUN, agreed=True)], ""),
        ([RunRecord(RUN, frozenset(["lynx"]), reserved=True)], "?p"),
        ([RunRecord(RunName(NAME, "p"), reserved=True), RunRecord(RUN, agreed=True)], "?p"),
    ],
)
@pytest.mark.parametrize("comes_first", [False, True])
def test_a_doubt_ends_on_news_that_all_sites_keep_the_keys_open_and_on_no_less(
    news, owner, comes_first
):
    """It may come between an upload's choice of owner and its commit."""
    orca = Site("orca")
    for one in news if comes_first else ():
        orca.apply(Learn(one))
    orca.save(1, 2, projects=("p",), owner="?p")
    for one in news:
        orca.apply(Learn(one))
    assert orca.view.project_by_keys(NAME) == owner
