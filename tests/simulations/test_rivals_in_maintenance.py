"""Steps that both a site in maintenance and another site have saved."""

import pytest

from cubelake.catalog.records import NoteSameBytes, SameBytes
from cubelake.gateway.subscriptions.naming import hash_of
from cubelake.model.moments import Moments
from tests.simulations.paper import NAME, VARIABLES, Site
from tests.simulations.test_model_histories import assert_agree

RIVALS = (
    "ingest days=3 params=165 site=orca; cut site=lynx; ingest params=167 days=3 site=orca;"
    "ingest params=167 days=3 site=lynx; heal"
)


def test_a_step_is_whole_once_its_rivals_are_withdrawn():
    withdrawal = "withdraw params=167 days=3"
    assert_agree(
        f"{RIVALS}; {withdrawal}; close site=lynx",
        f"{RIVALS}; close site=lynx; {withdrawal}",
        f"{RIVALS}; copy params=165 days=3 site=lynx; close site=lynx; {withdrawal}; wait",
    )


def test_a_rival_at_the_closed_site_still_counts():
    assert_agree(f"{RIVALS}; close site=lynx off; wait")


def test_a_mirror_that_was_a_moment_behind_is_no_rival():
    assert_agree(
        "mirror members=2 site=orca expires=2; ingest days=1 site=orca; ingest days=4 site=lynx;"
        "ingest days=4 site=orca again; ingest days=4 site=lynx attempt=2; extend params=165;"
        "release days=1 site=orca; close site=orca off",
        seed=162693,
    )


def test_subscribers_hear_what_an_attempt_does_to_bytes_that_the_closed_site_saved_too():
    twice = "ingest days=3 site=lynx; cut site=orca; ingest days=3 site=orca again; heal"
    assert_agree(
        *(
            f"{twice}; close site={site} off; {change} days=3 site=kestrel attempt=2; reopen"
            for site in ("orca", "lynx")
            for change in ("restart", "ingest")
        )
    )


def test_a_comparison_that_an_attempt_has_overtaken_is_not_noted():
    orca = Site("orca")
    orca.save(1, 10)
    orca.save(2, 11)
    orca.restart(2, 12, attempt=1, members=(0,))

    def equal(member, *numbers):
        pairs = Moments.of([(number, number) for number in numbers]).pack()
        variables = frozenset([hash_of(VARIABLES[member])])
        return SameBytes(variables, ("orca", NAME), ("lynx", NAME), pairs)

    orca.apply(NoteSameBytes(NAME, (equal(0, 1, 2), equal(1, 1, 2))))
    assert orca.view.simulation(NAME).same_bytes == (equal(0, 1), equal(1, 1, 2))


@pytest.mark.parametrize(
    "last", ["ingest site=lynx attempt=3", "ingest site=lynx replace", "withdraw"]
)
def test_a_withdrawal_is_told_after_a_reinstatement_that_the_closed_site_has_not_logged(last):
    assert_agree(
        *(
            f"ingest days=3 site=lynx; {second}; close site=orca off;"
            f"withdraw days=3; reinstate days=3; {last} days=3; reopen"
            for second in (
                "copy days=3 site=orca",
                "cut site=orca; ingest days=3 site=orca again; heal",
            )
        )
    )
