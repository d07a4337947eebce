"""A site starts while none of its folders is there, as when its disks have not been mounted."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from cubelake.catalog.log.creating import CreationOrder, creation_record
from cubelake.config import load_config, save_config
from cubelake.errors import Unavailable
from tests.lake import Simulation
from tests.operations.test_missed_deploys import ORCA, soon
from tests.operations.test_out_of_step import FIRST, download

RUN = Simulation()


def folders_of_kestrel(cluster):
    names = cluster.names("kestrel")
    return [*map(cluster.data, names), Path(cluster.config.sites["kestrel"].sqlite).parent]


def test_a_site_whose_folders_are_all_missing_calls_nothing_absent(make_cluster, ask):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1)
    cluster.connect("kestrel").ingest(RUN.steps([0]))
    cluster.connect("orca").ingest(RUN.steps([1]))
    cluster.stop(*(names := cluster.names("kestrel")))
    for folder in folders_of_kestrel(cluster):
        folder.rename(f"{folder}.unmounted")
    cluster.start(*names, wait=False)
    assert soon(lambda: b"mount its disks" in download(ask, cluster, FIRST, [0]).content, 60)
    for gateway in FIRST, ORCA:
        refused = download(ask, cluster, gateway, [0, 1])
        assert refused.status != 200 and b"absent" not in refused.content
    assert ask(cluster, FIRST, "POST", "/v1/ingest", RUN.steps([2])).status == 503

    cluster.stop(*names)
    for folder in folders_of_kestrel(cluster):
        shutil.rmtree(folder)
        Path(f"{folder}.unmounted").rename(folder)
    RUN.check_readable(cluster.up().connect("orca"), [0, 1])


def test_only_an_order_begins_such_a_site_anew(make_cluster, run_cli):
    cluster = make_cluster(nodes=1)
    create = ("site", "create", cluster.config_path, FIRST)
    assert "exists already" in run_cli(*create, check=False).stderr
    cluster.down()
    shutil.rmtree(cluster.folder / "data")
    with pytest.raises(Unavailable, match=r"finds no data.*site create"):
        cluster.up()

    cluster.start(FIRST, wait=False)
    # Nothing says that it is new, as in the config of an earlier release.
    assert "may have held data" in run_cli(*create, "--wait", 0, check=False).stderr
    as_new = replace(cluster.config, new_sites={"kestrel": 1})
    save_config(as_new, cluster.config_path)
    assert "does not serve" in run_cli(*create, "--wait", 0, check=False).stderr
    assert not CreationOrder(cluster.config, FIRST).is_given()
    cluster.start(*cluster.names(), wait=False)
    assert run_cli(*create).stdout == "kestrel serves.\n"
    assert not load_config(cluster.config_path).new_sites
    cluster.connect().ingest(RUN.steps([0]))
    RUN.check_readable(cluster.connect(), [0])

    cluster.down()  # A script that sets the site up runs again, while its disks are not mounted.
    shutil.rmtree(cluster.folder / "data")
    cluster.start(*cluster.names(), wait=False)
    save_config(as_new, cluster.config_path)
    assert "may have held data" in run_cli(*create, check=False).stderr
    assert run_cli(*create, "--data-lost-for-good").stdout == "kestrel serves.\n"


def test_a_site_is_not_created_again_from_another_gateways_machine(make_cluster, run_cli, tmp_path):
    cluster = make_cluster(nodes=1, gateways=2)
    cluster.connect().ingest(RUN.steps([0]))
    cluster.down()
    (data := cluster.folder / "data").rename(tmp_path / "unmounted")
    stale = tmp_path / "lake.yaml"  # No deploy has told this machine that the site exists.
    save_config(replace(cluster.config, new_sites={"kestrel": 1}), stale)
    create = ("site", "create", stale, "kestrel-gateway-2")
    assert f"created through {FIRST}" in run_cli(*create, "--wait", 0, check=False).stderr
    cluster.start(*cluster.names(), wait=False)
    assert f"{FIRST} knows that kestrel is not a new site" in run_cli(*create, check=False).stderr
    cluster.down()
    shutil.rmtree(data)
    (tmp_path / "unmounted").rename(data)
    RUN.check_readable(cluster.up().connect(), [0])


def test_a_site_is_created_only_where_that_can_be_recorded(make_cluster, run_cli, tmp_path):
    cluster = make_cluster(nodes=1, start=False)
    save_config(replace(cluster.config, new_sites={"kestrel": 1}), config := tmp_path / "lake.yaml")
    # Unlike a folder's mode, a link to nowhere also keeps root from writing.
    (record := creation_record(config, "kestrel")).symlink_to(tmp_path / "nowhere" / "record")
    (cluster.folder / "new-site.kestrel").unlink()  # Or the cluster would create it.
    cluster.start(*cluster.names(), wait=False)
    create = ("site", "create", config, FIRST)
    assert "kestrel was not created" in run_cli(*create, check=False).stderr
    record.unlink()
    assert run_cli(*create).stdout == "kestrel serves.\n"

    cluster.down()
    (cluster.folder / "data").rename(tmp_path / "unmounted")
    cluster.start(*cluster.names(), wait=False)
    assert "may have held data" in run_cli(*create, check=False).stderr
