import pytest

from tests.catalog.stores.etcd_site import NAMES, EtcdSite


@pytest.fixture
def site(tmp_path):
    """A private etcd cluster, starting up."""
    with EtcdSite(tmp_path) as site:
        site.start(*NAMES)
        yield site


@pytest.fixture(scope="module")
def module_site(tmp_path_factory):
    """An etcd cluster that a file's tests share, and leave running."""
    with EtcdSite(tmp_path_factory.mktemp("etcd")) as site:
        site.start(*NAMES)
        yield site
