import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from cubelake.errors import BadRequest, NotFound
from cubelake.local import LocalCluster
from cubelake.local.ports import PORTS, safe_ports


def ports_of(config):
    sections = [
        s for site in config.sites.values() for s in site.gateways + site.nodes + site.members
    ]
    names = ("port", "peer_port", "control_port")
    return [getattr(section, n) for section in sections for n in names if hasattr(section, n)]


def test_the_default_is_three_sites_with_private_credentials(tmp_path):
    cluster = LocalCluster(tmp_path).configure()
    assert list(cluster.config.sites) == ["kestrel", "orca", "lynx"]
    assert [len(cluster.names("orca", role)) for role in ("gateway", "node", "catalog")] == [
        2,
        3,
        0,
    ]
    assert len({cluster.data(name) for name in cluster.names()}) == 15
    assert not cluster.config.routes
    for name in ("secret", "token"):
        assert stat.S_IMODE((tmp_path / name).stat().st_mode) == 0o600


def test_clusters_made_at_once_share_no_port(tmp_path):
    def make(n):
        return ports_of(LocalCluster(tmp_path / str(n)).configure(catalog="etcd").config)

    with ThreadPoolExecutor(8) as pool:
        ports = [port for own in pool.map(make, range(8)) for port in own]
    assert len(set(ports)) == len(ports) == 8 * 3 * (2 * 2 + 3 + 3 * 3)
    assert all(port in PORTS for port in ports)


@pytest.mark.parametrize(
    ("ephemeral", "expected"),
    [
        (range(32_768, 61_000), PORTS),
        (range(16_384, 65_536), range(PORTS.start, 16_384)),
        (range(1024, 65_536), PORTS[1::2]),
    ],
)
def test_ports_avoid_those_of_outgoing_connections(ephemeral, expected):
    assert safe_ports(ephemeral) == list(expected)


def test_growing_keeps_what_was_there(tmp_path):
    cluster = LocalCluster(tmp_path).configure(sites=["a"], copies=2, settings={"silence": "7"})
    before, token = cluster.config, cluster.token
    assert cluster.configure().config == before
    after = cluster.configure(nodes=5).config
    assert after.sites["a"].nodes[:3] == before.sites["a"].nodes
    assert after.sites["a"].gateways == before.sites["a"].gateways
    assert (len(after.sites["a"].nodes), after.sites["a"].copies) == (5, 2)
    assert (after.settings.silence, cluster.token) == (7.0, token)


@pytest.mark.parametrize(
    ("shape", "cause"),
    [
        ({"nodes": 2}, "never removes"),
        ({"catalog": "etcd"}, "made with catalog=embedded"),
        ({"tls": True}, "made with tls=False"),
        ({"sites": ["../up"]}, "no site name"),
        ({"sites": ["b"], "nodes": 1, "copies": 3}, "need at least 2 nodes"),
        ({"settings": {"silense": 1}}, "no setting is named 'silense'"),
        ({"settings": {"silence": "long"}}, "silence"),
    ],
)
def test_a_refused_change_leaves_the_config(tmp_path, shape, cause):
    cluster = LocalCluster(tmp_path).configure(sites=["a"])
    before = cluster.config
    with pytest.raises(BadRequest, match=cause):
        cluster.configure(**shape)
    assert cluster.config == before


def test_a_moved_or_missing_cluster_is_named(tmp_path):
    LocalCluster(tmp_path / "old").configure()
    (tmp_path / "old").rename(tmp_path / "new")
    with pytest.raises(BadRequest, match=r"was made in .*old"):
        LocalCluster(tmp_path / "new").up()
    with pytest.raises(NotFound, match="holds no cluster"):
        LocalCluster(tmp_path / "old").down()


def test_flash_disks_join_a_node_beside_the_folder_that_it_has(tmp_path):
    cluster = LocalCluster(tmp_path).configure(sites=["orca"])
    folder = cluster.data("orca-node-1")
    cluster.configure(flash_disks=2).configure(nodes=4).configure(disks=2)
    first, *_, added = cluster.config.sites["orca"].nodes
    for node in (first, added):
        kinds = {disk.name.removeprefix(node.name): disk.flash for disk in node.disks}
        assert kinds == {"-disk-1": False, "-disk-2": False, "-flash-1": True, "-flash-2": True}
    assert cluster.data("orca-node-1-disk-1") == folder
    with pytest.raises(BadRequest, match="has 2 flash disks, and `up` never removes any"):
        cluster.configure(flash_disks=1)
