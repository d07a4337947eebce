"""A withdrawn field does not come back beside, or after, a version from behind a cut."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cubelake import Conflict, Timeouts, Unavailable
from tests.lake import Simulation, eventually


def test_no_rival_returns_during_a_cut_or_after_it(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1)
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    run, rerun = Simulation("back"), Simulation("back", seed=1)
    orca.ingest(run.steps([0, 1]))
    orca.withdraw(run.request([1]), reason="in doubt")
    cluster.links.cut("orca", "lynx")
    lynx.ingest(rerun.steps([1]))
    with pytest.raises(Unavailable, match="lynx cannot be asked"):
        cluster.connect("orca", timeouts=Timeouts(retry=0)).reinstate(run.request([1], site="orca"))
    cluster.links.heal("orca", "lynx")
    assert orca.reinstate(run.request([1])).steps == 0
    rerun.check_readable(orca, [1])


def test_a_field_stays_withdrawn_once_its_successor_from_behind_a_cut_has_expired(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1)
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    run, both = Simulation("gone"), Simulation("gone").request([0, 1])
    orca.ingest(run.steps([0, 1]))
    orca.withdraw(both, reason="wrong")
    cluster.links.cut("orca", "lynx")
    lynx.ingest(Simulation("gone", seed=1).steps([1]), expires="1s")
    eventually(lambda: not list(lynx.keys(both | {"site": "lynx"}, partial=True)))
    cluster.links.heal("orca", "lynx")
    eventually(lambda: orca.reinstate(both, site="orca", dry_run=True).steps == 1)
    assert orca.reinstate(both, site="orca").steps == 1
    run.check_readable(orca, [0])
    assert not orca.download(run.request([1]), partial=True)


def test_no_rival_returns_while_an_upload_waits_for_a_third_site(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx", "kestrel"], nodes=1, copies=1)
    orca = cluster.connect("orca")
    runs, reruns = ([Simulation(f"slo{n}", seed=seed) for n in range(6)] for seed in (0, 1))
    for run in runs:
        for day, site in enumerate(["orca", "lynx", "kestrel"]):
            orca.ingest(run.steps([day]), site)
        orca.withdraw(run.request([0]), reason="in doubt")
    cluster.links.set("lynx", "kestrel", delay=0.6)
    with ThreadPoolExecutor(len(runs)) as pool:
        uploads = [pool.submit(orca.ingest, one.steps([0]), "lynx") for one in reruns]
        for run in runs:
            orca.reinstate(run.request([0]))
    cluster.links.set("lynx", "kestrel", delay=0)
    for run, rerun, upload in zip(runs, reruns, uploads, strict=True):
        assert isinstance(upload.exception(), Conflict | None)
        (run if upload.exception() else rerun).check_readable(orca, [0])
