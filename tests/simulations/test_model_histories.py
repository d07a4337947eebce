"""Seeded histories on two real sites agree with the model of the manual."""

import pytest

from checks.histories.model import SITES
from checks.histories.playing import play


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=SITES)


@pytest.mark.parametrize("seed", range(1, 9))
def test_readable_fields_and_conflicts_agree_with_the_model(cluster, seed):
    assert play(cluster, seed) == []
