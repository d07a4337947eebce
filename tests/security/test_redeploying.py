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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="folders are named after hosts, so the site starts empty and looks sound",
)
def test_a_site_whose_machines_get_new_names_does_not_start_empty(tmp_path):
    def folders(machines):
        config = init(tmp_path, hosts(orca=site(machines))).config
        return [node.data for node in config.sites["orca"].nodes]

    before = folders(["o1", "o2", "o3"])
    try:
        after = folders(["o1.test", "o2.test", "o3.test"])
    except BadRequest:
        return
    assert after == before


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the later entry silently replaces the site"
)
def test_a_site_that_is_described_twice_is_refused(tmp_path):
    first, second = (hosts(orca=site(list(machines))) for machines in ("abc", "def"))
    try:
        made = init(tmp_path, first + second.removeprefix("sites:\n"))
    except BadRequest:
        made = None
    assert made is None


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="processes that the backup lacks get their ports in another order",
)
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
