"""A machine with several processes fails as one, and has one clock."""

import shutil

import pytest

from checks.promises.faults.clocks import Clocks
from cubelake.config import save_config
from cubelake.errors import Unauthorized
from tests.lake import Simulation, eventually, is_mended

RUN = Simulation()
DAY = 86400


@pytest.fixture
def site_on(make_cluster, tmp_path):
    """Makes a site with a node on each of these machines, and the gateway on the first."""

    def make(*machines):
        cluster = make_cluster(nodes=len(machines), start=False)
        site = (config := cluster.config).sites["kestrel"]
        for node, machine in zip(site.nodes, machines, strict=True):
            node.domain = str(machine)
        save_config(config, cluster.config_path)
        clocks = Clocks(tmp_path / "clocks")

        def boot(machine=None, shift=0):
            names = [p.name for p in site.processes() if machine in (None, int(site.machine_of(p)))]
            cluster.kill(*names)
            clocks.shift(str(machine), shift)
            cluster.start(*names, env=clocks.environment(str(machine)))

        boot()
        return cluster, boot

    return make


def await_upkeep(lake, day):
    """Returns once a step that is due has expired, and so would any other by the same time."""
    lake.ingest(Simulation("0002").steps([day]), expires="1s")
    live = lake.status()["catalog"]["live_steps"]
    eventually(lambda: lake.status()["catalog"]["live_steps"] < max(live, 3))


def test_one_machine_s_clock_deletes_nothing(site_on):
    cluster, boot = site_on(1, 1, 2, 3)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)))
    boot(1, 30 * DAY)
    eventually(lambda: is_mended(lake))
    status = lake.status()
    assert [round(node["clock_offset"] / DAY) for node in status["nodes"]] == [30, 30, 0, 0]
    assert status["clock_jump"] == 0
    await_upkeep(lake, 0)
    RUN.check_readable(lake, range(2))


def test_nothing_expires_by_a_jump_of_every_clock_until_it_is_accepted(site_on, run_cli):
    cluster, boot = site_on(1, 1, 1)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)))
    lake.seal()
    lake.ingest(RUN.steps([2]), expires="6s")
    boot(shift=30 * DAY)
    eventually(lambda: round(lake.status()["clock_jump"] / DAY) == 30)
    assert "CLOCKS:  they jumped 720.0 hours on" in run_cli("status", cluster).stdout
    token = lake.issue_token("ana", "read")["token"]
    eventually(lambda: lake.status()["catalog"]["live_steps"] == 2)  # by the steady time

    boot()
    eventually(lambda: is_mended(lake))
    assert lake.status()["clock_jump"] == 0
    RUN.check_readable(lake, range(2))
    lake.revoke(subject="ana")
    with pytest.raises(Unauthorized, match="revoked"):
        lake.with_token(token).status()
    again = lake.issue_token("ana", "read", lifetime="1h")
    assert 0 < again["expires"] - lake.with_token(again["token"]).status()["time"] <= 3600

    boot(shift=30 * DAY)
    run_cli("accept-clocks", cluster)
    eventually(lambda: lake.status()["catalog"]["live_steps"] == 0)
    assert lake.status()["clock_jump"] == 0


def test_a_gateway_that_starts_just_after_a_small_jump_expires_nothing_early(
    make_cluster, tmp_path
):
    cluster, clocks = make_cluster(nodes=3, start=False), Clocks(tmp_path / "clocks")
    clocks.shift("all", 0)
    cluster.start(*cluster.names(), env=clocks.environment("all"))
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)), expires="20m")
    await_upkeep(lake, 0)
    lake.ingest(Simulation("0002").steps([1]), expires="5s")
    cluster.kill(*(gateways := cluster.names(role="gateway")))
    clocks.shift("all", 50 * 60)
    cluster.start(*gateways, env=clocks.environment("all"))
    eventually(lambda: lake.status()["catalog"]["live_steps"] < 3)
    RUN.check_readable(lake, range(2))


def test_the_catalog_is_rebuilt_after_one_machine_of_three_loses_all_its_disks(site_on):
    cluster, boot = site_on(1, 1, 2, 3)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)))
    cluster.kill("kestrel-gateway-1", "kestrel-node-1", "kestrel-node-2")
    for folder in "kestrel-node-1", "kestrel-node-2", "kestrel-catalog":
        shutil.rmtree(cluster.folder / "data" / folder)
    boot(1)
    RUN.check_readable(lake, range(2))


@pytest.mark.parametrize("sealing", [False, True])
def test_copies_that_have_come_to_share_one_machine_are_spread_again(make_cluster, sealing):
    """Three disks are moved into one machine, beside a new one."""
    cluster = make_cluster(nodes=3, settings={"sealing": sealing, "seal_after": 3600})
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(3)))
    if sealing:
        lake.seal()
    cluster.down()
    config = cluster.configure(nodes=4).config
    *moved, new = config.sites["kestrel"].nodes
    for node in moved:
        node.domain = "one"
    new.domain = "another"
    save_config(config, cluster.config_path)
    lake = cluster.up().connect()
    eventually(lambda: list(cluster.data(new.name).glob("v1/volumes/*")) and is_mended(lake), 30)
    cluster.kill(*(node.name for node in moved))
    RUN.check_readable(lake, range(3))


def test_status_counts_a_missing_copy_while_all_share_one_machine(make_cluster):
    """The only other machine is full, so that repair must wait."""
    cluster = make_cluster(nodes=3, settings={"sealing": False})
    cluster.connect().ingest(RUN.steps(range(3)))
    cluster.down()
    config = cluster.configure(nodes=4).config
    *moved, new = config.sites["kestrel"].nodes
    for node in moved:
        node.domain = "one"
    new.domain, new.capacity = "another", 1
    save_config(config, cluster.config_path)
    lake = cluster.up().connect()

    def lacks_only_a_machine():
        status = lake.status()
        return all(node["up"] for node in status["nodes"]) and status["missing_copies"]

    eventually(lacks_only_a_machine)
    cluster.stop(new.name)
    new.capacity = None
    save_config(config, cluster.config_path)
    cluster.start(new.name)
    eventually(lambda: is_mended(lake), 30)
