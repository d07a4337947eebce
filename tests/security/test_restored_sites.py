"""A site that may have been restored does not take the lake to be without projects."""

import asyncio
import shutil

import pytest

import cubelake
from cubelake.catalog.log.rebuilding import replay
from cubelake.catalog.stores import open_store
from tests.as_a_user import grib
from tests.lake import Simulation, eventually
from tests.security.test_issuers import token_from


def stored_tables(cluster, site):
    async def read():
        store = open_store(cluster.config, site, f"{site}-gateway-1")
        try:
            checkpoint = await store.load_checkpoint()
            page = await store.read(checkpoint.index)
        finally:
            await store.close()
        return replay(checkpoint, page.entries[: page.committed - checkpoint.index]).tables

    return asyncio.run(read())


def wait_until_none_is_new(cluster):
    """A site counts as new until its catalog says that it has heard from all the others."""
    eventually(
        lambda: not any(stored_tables(cluster, site).is_new for site in cluster.config.sites)
    )


def refuse(cluster, site, steps):
    with pytest.raises(cubelake.Unavailable, match="Nothing was saved: name the `project`"):
        cluster.connect(site, timeouts=cubelake.Timeouts(retry=0)).ingest(steps)


def test_a_site_that_is_restored_from_before_the_first_project_opens_no_run(make_cluster, tmp_path):
    cluster, run = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1), Simulation()
    ana, _ = token_from(lake := cluster.connect("kestrel"), "ana", "read")
    names, orca = cluster.names("kestrel"), cluster.connect("orca")
    cluster.stop(*names)
    for folder in (folders := list(cluster.folder.glob("data/kestrel*"))):
        shutil.copytree(folder, tmp_path / folder.name)
    cluster.start(*names)
    eventually(lambda: all(link["up"] for link in orca.status()["links"]))
    orca.ingest(run.steps([0]), project="p1")
    cluster.stop(*names, "orca-gateway-1")
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / folder.name, folder)
    cluster.start(*names)
    lake.maintenance("kestrel", end=True, stopped=["orca"])
    refuse(cluster, "kestrel", run.steps([1]))
    assert not ana.download(run.request([1]), partial=True)


def test_a_restored_site_opens_no_run_of_which_another_has_only_the_record(make_cluster, tmp_path):
    cluster, run = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1), Simulation()
    ana, _ = token_from(lake := cluster.connect("kestrel"), "ana", "read")
    names, orca = cluster.names("kestrel"), cluster.connect("orca")
    wait_until_none_is_new(cluster)
    cluster.stop(*names)
    for folder in (folders := list(cluster.folder.glob("data/kestrel*"))):
        shutil.copytree(folder, tmp_path / folder.name)
    cluster.start(*names)
    lake.ingest(run.steps([0]), project="p1")

    def projects_at(site):
        records = stored_tables(cluster, site).runs.values()
        return {name for own in records for name, record in own.items() if record.sites}

    eventually(lambda: "p1" in projects_at("orca"))
    orca.ingest([grib(20000101, expver=f"x{n:03}") for n in range(200)], project="-")
    cluster.stop(*cluster.names())
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / folder.name, folder)
    cluster.start(*names)
    lake.maintenance("kestrel", end=True, stopped=["orca"])
    refuse(cluster, "kestrel", run.steps([1]))
    cluster.start(*cluster.names("orca"))  # It sends the records of its later runs first.
    patient = cubelake.Timeouts(retry=60)
    (access,) = cluster.connect("kestrel", timeouts=patient).ingest(run.steps([1])).access.values()
    assert access.project == "p1"
    lake.ingest(run.steps([2]), project="p1")
    assert not ana.download(run.request([1, 2]), partial=True)


def test_a_new_run_is_open_after_a_gateways_restart_while_another_site_is_down(make_cluster):
    cluster, run = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1), Simulation()
    ana, _ = token_from(lake := cluster.connect("kestrel"), "ana", "read")
    wait_until_none_is_new(cluster)
    cluster.stop(*cluster.names("orca"))
    eventually(lambda: not any(link["up"] for link in lake.status()["links"]))
    cluster.stop("kestrel-gateway-1")
    cluster.start("kestrel-gateway-1")
    lake.ingest(run.steps([0]))
    assert ana.download(run.request([0]), partial=True)


def test_one_sites_word_shows_a_restarted_one_that_the_lake_has_no_project(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca", "lynx"], nodes=1, copies=1)
    lake, run = cluster.connect("kestrel"), Simulation()
    ana, _ = token_from(lake, "ana", "read")
    wait_until_none_is_new(cluster)
    cluster.stop(*cluster.names("orca"), *cluster.names("kestrel"))
    cluster.start(*cluster.names("kestrel"))
    eventually(lambda: any(link["up"] for link in lake.status()["links"]))
    lake.ingest(run.steps([0]))
    assert ana.download(run.request([0]), partial=True)


def test_a_restarted_site_that_hears_no_other_hides_no_new_run(make_cluster):
    cluster, run = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1), Simulation()
    ana, _ = token_from(lake := cluster.connect("kestrel"), "ana", "read")
    job = lake.with_token(lake.issue_token("job", "write", "kestrel")["token"])
    wait_until_none_is_new(cluster)
    cluster.stop(*cluster.names())
    cluster.start(*cluster.names("kestrel"))
    eventually(lake.status)
    refuse(cluster, "kestrel", run.steps([0]))
    assert not lake.download(run.request([0]), partial=True)
    lake.ingest(run.steps([0]), project="-")
    job.ingest(run.steps([1]))
    assert len(ana.download(run.request([0, 1], ["2t"], site="kestrel")).messages()) == 2


def test_a_restarted_site_asks_for_no_project_once_it_has_heard_the_others(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1)
    ana, _ = token_from(lake := cluster.connect("kestrel"), "ana", "read")
    first, later = Simulation("0001"), Simulation("0002")
    wait_until_none_is_new(cluster)
    cluster.stop(*cluster.names())
    before = stored_tables(cluster, "kestrel").acquainted_with
    cluster.start(*cluster.names("kestrel"))
    lake.ingest(first.steps([0]), project="-")
    cluster.start(*cluster.names("orca"))
    eventually(lambda: ana.download(first.request([0]), partial=True))
    eventually(lambda: stored_tables(cluster, "kestrel").acquainted_with - before)
    cluster.stop(*cluster.names("orca"))
    eventually(lambda: not any(link["up"] for link in lake.status()["links"]))
    lake.ingest(later.steps([0]))
    assert ana.download(later.request([0]), partial=True)
