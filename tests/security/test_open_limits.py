"""Leaks that are known, and that the journal explains."""

import shutil

import numpy as np
import pytest
import xarray as xr

from tests.lake import Simulation, eventually
from tests.security.test_federation import init
from tests.security.test_issuers import token_from, works
from tests.security.test_redeploying import hosts, site


def is_open(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@is_open("a site that works alone cannot hear of a revocation")
def test_a_site_that_is_cut_off_refuses_a_revoked_token(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1)
    ana, _ = token_from(cluster.connect("orca"), "ana", "read")
    cluster.links.cut("kestrel", "orca")
    cluster.connect("kestrel").revoke(subject="ana")
    assert not works(ana)


@is_open("all sites share the secret that signs tokens")
def test_a_gateways_machine_cannot_make_a_token_for_another_site(tmp_path):
    bundles = init(tmp_path, hosts(kestrel=site(list("abc")), orca=site(list("def")))).bundles
    assert (bundles["a"] / "secret").read_bytes() != (bundles["d"] / "secret").read_bytes()


@is_open("a grid file serves the whole site")
def test_an_outsider_does_not_see_a_grid_that_only_a_project_uses(make_cluster):
    lake, (y, x) = make_cluster(nodes=1, copies=1).connect(), np.mgrid[:5, :6].astype(float)
    places = {"lat": (("y", "x"), 44 + y + x / 10), "lon": (("y", "x"), x + y / 10)}
    lake.ingest(xr.Dataset({"tos": (("y", "x"), x)}, places, {"source_id": "ours"}), project="p1")
    assert "grid-" not in str(token_from(lake, "ana", "read")[0].call("GET", "/v1/streams"))


@is_open("a restored site takes the lake to have no projects, if it knew of none then")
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
    lake.ingest(run.steps([1]))
    assert not ana.download(run.request([1]), partial=True)
