import os

import pytest
import requests

from tests.frontends import holdings

SHAPE = {"sites": ("kestrel", "orca"), "nodes": 1, "copies": 1}
PATIENT = {"silence": 10, "site_deadline": 30}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(**SHAPE, settings=PATIENT)
    holdings.load(cluster.connect())
    return cluster


class Http(requests.Session):
    """Speaks to one gateway and to nothing else."""

    def __init__(self, cluster, token=None):
        super().__init__()
        self.trust_env, self.root = False, cluster.url()
        self.headers["Authorization"] = f"Bearer {token or cluster.token}"

    def request(self, method, url, **options):
        return super().request(method, self.root + url, timeout=120, **options)


@pytest.fixture
def http(cluster):
    with Http(cluster) as session:
        yield session


@pytest.fixture
def address(cluster):
    return {"address": cluster.url(), "insecure": True, "user_key": cluster.token, "quiet": True}


@pytest.fixture
def earthkit(address):
    import earthkit.data

    def ask(request, stream=False):
        with earthkit.data.config.temporary("cache-policy", "off"):
            return earthkit.data.from_source(
                "polytope", "destination-earth", request, stream=stream, **address
            )

    return ask


@pytest.fixture(autouse=True)
def away_from_home(monkeypatch, tmp_path):
    """The real clients must find no key, address or proxy of whoever runs the tests."""
    for name in [name for name in os.environ if name.startswith(("POLYTOPE_", "EARTHKIT_"))]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("no_proxy", "*")
