"""`catalog move`, with the manual's own functions, and stores that change without it."""

import shutil
from pathlib import Path

import pytest

import cubelake
from cubelake.config import TlsConfig, load_config, save_config
from cubelake.errors import Unavailable
from cubelake.local.control import call_gateway
from cubelake.protocol.operations import MOVE_PATH
from tests.lake import Simulation, eventually
from tests.operations.test_manual import operator  # noqa: F401
from tests.operations.test_missed_deploys import soon
from tests.operations.test_out_of_step import FIRST, SECOND, download, restart_with_own_config

RUN = Simulation()
K1, K2, K3 = (f"k{n}.example.org" for n in (1, 2, 3))
NODES = f"{K1}, {K2}, {K3}"


class SmallSite:
    """It begins with one gateway, a SQLite catalog, three nodes and one step."""

    def __init__(self, shell):
        self.shell, self._preamble, self._days = shell, shell.hosts, []
        self.describe()
        shell.run(*shell.blocks("Deploying"))
        self.write_and_read()

    def describe(self, gateways=K1, catalog="", nodes=NODES):
        site = f"{{gateways: [{gateways}], catalog: [{catalog}], nodes: [{nodes}]}}"
        self.shell.hosts = self._preamble + self.shell.local(f"sites: {{kestrel: {site}}}")

    def move(self, options=""):
        """Returns what the command says, whether or not it succeeds."""
        command = f"cubelake catalog move hosts.yaml federation kestrel {options}"
        return self.shell.run(f"{command} 2>&1 | sed s/Error/Refused/")

    def unit(self, verb, role, host):
        self.shell.run(f"systemctl {verb} cubelake-kestrel-{role}-{host}.service")

    def config(self):
        config = load_config(self.shell.folder / "federation" / "lake.yaml")
        config.tls = TlsConfig(folder=str(self.shell.folder / "federation" / "tls"))
        return config

    def write_and_read(self):
        with cubelake.connect(self.shell.folder / "federation") as lake:
            lake.ingest(RUN.steps([len(self._days)]))
            self._days.append(len(self._days))
            RUN.check_readable(lake, self._days)


@pytest.fixture
def site(operator):  # noqa: F811
    return SmallSite(operator)


def health_of_first_gateway(config):
    try:
        return call_gateway(config, config.sites["kestrel"].gateways[0], "GET", "/v1/health")
    except Unavailable as error:
        return str(error)


def test_a_move_may_add_a_gateway_and_rename_a_node_but_waits_for_all_nodes(site):
    before, renamed = site.config(), NODES.replace(K3, f"{{host: {K3}, name: renamed}}")
    site.describe(f"{K1}, {K2}", NODES, f"{NODES}, {K2}, {K3}")
    assert "would gain or lose nodes" in site.move()
    site.describe(f"{K1}, {K2}", NODES, renamed)
    site.unit("stop", "node", K3)
    assert site.shell.local(f"it waits for kestrel-node-{K3}.") in site.move()
    assert site.config() == before
    site.write_and_read()

    site.describe(nodes=f"{NODES}, {K1}, {K2}")
    site.shell.run("deploy")
    site.describe(f"{K1}, {K2}", NODES, f"{renamed}, {K1}, {K2}")
    assert "moves to etcd" in site.move()
    assert "has moved it to etcd" in health_of_first_gateway(before)
    site.shell.run("rm -r federation/machines")  # as if it had been interrupted
    assert "moves to etcd" in site.move()
    site.unit("restart", "gateway", K1)
    eventually(lambda: "has moved it to etcd" in health_of_first_gateway(before))
    site.unit("stop", "gateway", K1)
    site.unit("stop", "node", K3)
    site.shell.run("deploy")
    site.write_and_read()
    assert "already" in site.move()

    site.describe(nodes=f"{renamed}, {K1}, {K2}")  # It finds the file that it left behind.
    assert "catalog.sqlite" in site.move()
    for host in K1, K2:
        site.unit("stop", "gateway", host)
    site.shell.run("deploy")
    site.write_and_read()


def test_a_silent_gateway_must_be_named_as_stopped_and_a_move_can_be_undone(site):
    before = site.config()
    assert "already" in site.move()
    site.unit("stop", "gateway", K1)
    site.describe(catalog=NODES)
    assert site.shell.local(f"add `--stopped kestrel-gateway-{K1}`") in site.move()
    assert "no gateway named 'other'" in site.move("--stopped other")
    assert site.config() == before
    assert "moves to etcd" in site.move(f"--stopped kestrel-gateway-{K1}")
    site.shell.run("cp federation/lake.yaml /etc/cubelake")
    site.unit("start", "gateway", K1)  # Its etcd is never started.
    eventually(lambda: "catalog is not available" in health_of_first_gateway(before))

    site.describe()
    assert "moves to" in site.move()
    site.unit("stop", "gateway", K1)
    site.shell.run("deploy")
    site.write_and_read()


def test_a_site_has_one_catalog_while_its_gateways_name_two_stores(make_cluster, ask):
    cluster = make_cluster(gateways=2)
    cluster.connect().ingest(RUN.steps([0]))
    before, edited = cluster.config, cluster.config
    edited.sites["kestrel"].sqlite += ".other"
    restart_with_own_config(cluster, SECOND, edited)
    assert soon(lambda: b"catalog move" in download(ask, cluster, SECOND, [0]).content, 60)
    assert ask(cluster, SECOND, "POST", "/v1/ingest", RUN.steps([1])).status == 503

    save_config(edited, cluster.config_path)
    assert ask(cluster, FIRST, "POST", "/v1/admin/reload", {}).status == 409
    save_config(before, cluster.config_path)
    order = {"stage": "stop", "store": edited.sites["kestrel"].store, "revision": 1}
    assert ask(cluster, FIRST, "POST", MOVE_PATH, order).status == 401
    assert ask(cluster, FIRST, "POST", "/v1/ingest", RUN.steps([1])).status == 200
    RUN.check_readable(cluster.connect(), range(2))


def test_a_catalog_file_that_is_carried_elsewhere_is_the_same_store(make_cluster):
    cluster = make_cluster(nodes=1)
    cluster.connect().ingest(RUN.steps([0]))
    cluster.down()
    site = (config := cluster.config).sites["kestrel"]
    folder = shutil.move(Path(site.sqlite).parent, cluster.folder / "data" / "elsewhere")
    site.sqlite = str(Path(folder, Path(site.sqlite).name))
    save_config(config, cluster.config_path)
    RUN.check_readable(cluster.up().connect(), [0])
