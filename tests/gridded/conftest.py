import pytest

from tests.frontends.conftest import PATIENT, SHAPE, address, away_from_home, earthkit  # noqa: F401
from tests.gridded import holdings


@pytest.fixture(scope="module")
def cluster(make_module_cluster, tmp_path_factory):
    cluster = make_module_cluster(**SHAPE, settings=PATIENT)
    holdings.load(cluster.connect(), tmp_path_factory.mktemp("grid"))
    return cluster


@pytest.fixture(scope="module")
def lake(cluster):
    return cluster.connect()
