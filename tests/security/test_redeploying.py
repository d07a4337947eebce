"""`federation init` keeps what a running site depends on, or else refuses."""

import shutil

import msgspec
import pytest

from cubelake.errors import BadRequest
from tests.security.test_federation import init


def hosts(**sites):
    return msgspec.yaml.encode({"sites": sites}).decode()


def site(machines, gateways=1):
    return {"gateways": machines[:gateways], "nodes": machines, "catalog": machines}


def test_a_site_whose_machines_get_new_names_does_not_start_empty(tmp_path):
    def folders(machines):
        config = init(tmp_path, hosts(orca=site(machines))).config
        return [node.data for node in config.sites["orca"].nodes]

    before = folders(["o1", "o2", "o3"])
    with pytest.raises(BadRequest, match="none of its nodes' folders"):
        folders(renamed := ["o1.test", "o2.test", "o3.test"])
    nodes = [{"host": host, "data": data} for host, data in zip(renamed, before, strict=True)]
    config = init(tmp_path, hosts(orca=site(renamed) | {"nodes": nodes})).config
    assert [node.data for node in config.sites["orca"].nodes] == before


def test_a_site_that_is_described_twice_is_refused(tmp_path):
    first, second = (hosts(orca=site(list(machines))) for machines in ("abc", "def"))
    with pytest.raises(BadRequest, match="orca is given twice"):
        init(tmp_path, first + second.removeprefix("sites:\n"))


def test_a_restored_folder_gives_running_processes_the_ports_that_they_have(tmp_path):
    def ports(**more):
        config = init(tmp_path, hosts(kestrel=site(list("abc")), **more)).config
        return {process.name: process.port for process in config.processes()}

    ports()
    shutil.copytree(tmp_path / "out", tmp_path / "backup")
    ports(orca=site(list("def")))
    running = ports(orca=site(list("def"), gateways=3))
    shutil.rmtree(tmp_path / "out")
    (tmp_path / "backup").rename(tmp_path / "out")
    assert ports(orca=site(list("def"), gateways=3)) == running


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the machines know their order")
def test_a_restored_folder_keeps_the_ports_of_nodes_that_share_a_machine(tmp_path):
    def ports(*disks):
        nodes = ["a", *({"host": "a", "name": disk} for disk in disks)]
        config = init(tmp_path, hosts(orca={"gateways": ["a"], "nodes": nodes, "copies": 1})).config
        return {process.name: process.port for process in config.processes()}

    ports()
    shutil.copytree(tmp_path / "out", tmp_path / "backup")
    ports("one", "two")
    running = ports("two")
    shutil.rmtree(tmp_path / "out")
    (tmp_path / "backup").rename(tmp_path / "out")
    assert ports("two") == running
