"""`federation init` keeps what a running site depends on, or else refuses."""

import shutil

import msgspec
import pytest

from cubelake.config import load_config
from cubelake.errors import BadRequest
from tests.security.test_federation import init


def hosts(**sites):
    return msgspec.yaml.encode({"sites": sites}).decode()


def site(machines, gateways=1):
    return {"gateways": machines[:gateways], "nodes": machines, "catalog": machines}


def test_a_site_whose_machines_get_new_names_does_not_start_empty(tmp_path):
    catalog = {"catalog": list("abc")}

    def folders(machines):
        config = init(tmp_path, hosts(orca=site(machines) | catalog)).config
        return [node.data for node in config.sites["orca"].nodes]

    before = folders(["o1", "o2", "o3"])
    with pytest.raises(BadRequest, match="none of its nodes' folders"):
        folders(renamed := ["o1.test", "o2.test", "o3.test"])
    nodes = [{"host": host, "data": data} for host, data in zip(renamed, before, strict=True)]
    config = init(tmp_path, hosts(orca=site(renamed) | catalog | {"nodes": nodes})).config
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


def test_a_restored_folder_keeps_the_ports_of_nodes_that_share_a_machine(tmp_path):
    def ports(*disks):
        nodes = ["a", *({"host": "a", "name": disk} for disk in disks)]
        config = init(tmp_path, hosts(orca={"gateways": ["a"], "nodes": nodes, "copies": 1})).config
        return {process.name: process.port for process in config.processes()}

    ports()
    shutil.copytree(tmp_path / "out", tmp_path / "backup")
    ports("one", "two")
    running = ports("two")
    on_machine = (tmp_path / "out" / "machines" / "a" / "lake.yaml").read_text()
    shutil.rmtree(tmp_path / "out")
    (tmp_path / "backup").rename(tmp_path / "out")
    fetch(tmp_path, a=on_machine, unreached="")
    assert ports("two") == running


def fetch(folder, **configs):
    """As the manual's `deploy` does."""
    (installed := folder / "out" / "installed").mkdir()
    for host, text in configs.items():
        (installed / f"{host}.yaml").write_text(text)


@pytest.mark.parametrize("name", ["secret", "tls"])
def test_a_restored_folder_brings_back_nothing_that_was_replaced(tmp_path, name):
    out, text = tmp_path / "out", hosts(orca=site(list("abc")))

    def replace():
        shutil.rmtree(out / name) if name == "tls" else (out / name).unlink()
        return (init(tmp_path, text).bundles["a"] / "lake.yaml").read_text()

    missed_it = (init(tmp_path, text).bundles["a"] / "lake.yaml").read_text()
    shutil.copytree(out, tmp_path / "backup")
    running = replace()
    shutil.rmtree(out)
    (tmp_path / "backup").rename(out)
    fetch(tmp_path, a=missed_it, b=running)
    before = {path: path.read_bytes() for path in out.rglob("*") if path.is_file()}
    with pytest.raises(BadRequest, match=f"old backup.*`{name}`"):
        init(tmp_path, text)
    assert before == {path: path.read_bytes() for path in out.rglob("*") if path.is_file()}
    assert replace() == (init(tmp_path, text).bundles["a"] / "lake.yaml").read_text()


def test_a_fetched_config_brings_no_text_into_a_unit(tmp_path):
    bundle = init(tmp_path, text := hosts(orca=site(list("abc")))).bundles["a"]
    fetch(tmp_path, a=(bundle / "lake.yaml").read_text().replace("/var/lib", "/etc /var/lib"))
    with pytest.raises(BadRequest, match=r"cannot use the config .*a\.yaml"):
        init(tmp_path, text)


def test_a_site_that_comes_back_has_its_ports_and_folders(tmp_path):
    both = hosts(kestrel=site(list("abc")), orca=site(list("def")))
    before = init(tmp_path, f"first_port: 7401\n{both}").config
    for _ in range(2):
        init(tmp_path, hosts(orca=site(list("def"))))
    assert init(tmp_path, both).config.sites == before.sites


@pytest.mark.parametrize(
    ("first", "then"),
    [
        ({}, {"catalog": []}),
        ({}, {"catalog": list("abd")}),
        ({"catalog": []}, {}),
        ({"catalog": []}, {"catalog": [], "gateways": ["b"]}),
    ],
)
def test_a_deploy_moves_no_catalog(tmp_path, first, then):
    before = init(tmp_path, hosts(orca=site(list("abc")) | first)).config
    with pytest.raises(BadRequest, match="cubelake catalog move HOSTS DIR orca"):
        init(tmp_path, hosts(orca=site(list("abc")) | then))
    assert load_config(tmp_path / "out" / "lake.yaml") == before


def with_nodes(tmp_path, *nodes):
    return init(tmp_path, hosts(orca=site(list("abc")) | {"nodes": [*nodes, "b", "c"]}))


def test_a_machine_s_nodes_are_joined_under_one_name_port_and_unit(tmp_path):
    folders = ["/mnt/x", "/mnt/y/lake"]
    apart = with_nodes(tmp_path, *({"host": "a", "data": one} for one in folders)).config
    made = with_nodes(tmp_path, {"host": "a", "disks": folders[::-1]})
    before, after = (config.sites["orca"].nodes[0] for config in (apart, made.config))
    assert (after.name, after.port, after.domain) == (before.name, before.port, "a")
    assert [disk.name for disk in after.disks] == ["orca-node-a-mnt-y-lake", "orca-node-a-mnt-x"]
    assert made.config.revisions["orca"]
    (unit,) = (made.bundles["a"] / "systemd").glob("*node*")
    assert "/mnt" not in unit.read_text()

    (tmp_path / "out/installed").mkdir()
    shutil.copy(tmp_path / "out/lake.yaml", tmp_path / "out/installed/a.yaml")
    more = with_nodes(tmp_path, {"host": "a", "disks": ["/mnt/w", *folders]}).config
    assert more.revisions == made.config.revisions
    fewer = with_nodes(tmp_path, {"host": "a", "disks": folders[:1]}).config
    assert fewer.revisions["orca"] > more.revisions["orca"]
    assert fewer.sites["orca"].nodes[0].disks == after.disks[1:]


@pytest.mark.parametrize(
    ("before", "after", "complaint"),
    [
        ("a", [{"host": "a", "disks": ["/x"]}], "not among its `disks`"),
        ({"host": "a", "disks": ["/x"]}, ["a"], "would start empty"),
        ("d", ["d", {"host": "a", "disks": ["/x"]}, {"host": "a", "data": "/x"}], "would use /x"),
        ("d", ["d", {"host": "a", "disks": ["/x", {"data": "/x/", "name": "y"}]}], "two disks in"),
        ("d", ["d", {"host": "a", "disks": ["/x"], "data": "/y"}], "cannot have `disks`"),
        (
            "d",
            ["d", {"host": "a", "disks": [{"data": "/x", "name": "orca-node-b"}]}],
            "the name of",
        ),
    ],
)
def test_a_list_of_disks_that_would_lose_or_share_one_is_refused(
    tmp_path, before, after, complaint
):
    with_nodes(tmp_path, before)
    with pytest.raises(BadRequest, match=complaint):
        with_nodes(tmp_path, *after)
