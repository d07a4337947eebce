"""A field that is reinstated is compared with other sites' as a new one is."""

from tests.lake import Simulation, eventually


def test_a_rival_that_returns_after_a_cut_is_noted(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    run, sentinel = Simulation("back"), Simulation("seen")
    orca.ingest(run.steps([0, 1]))

    def has_noted(site, one):
        lines = cluster.processes.log(f"{site}-gateway-1").read_text().splitlines()
        return any("other bytes" in line and one.expver in line for line in lines)

    orca.withdraw(run.request([1]), reason="in doubt")
    cluster.links.cut("orca", "lynx")
    lynx.ingest(Simulation("back", seed=1).steps([1]))
    orca.ingest(sentinel.steps([0]))
    lynx.ingest(Simulation("seen", seed=1).steps([0]))
    cluster.links.heal("orca", "lynx")
    eventually(lambda: has_noted("orca", sentinel) and has_noted("lynx", sentinel))
    assert not has_noted("lynx", run)
    cluster.links.cut("orca", "lynx")
    orca.reinstate(run.request([1], site="orca"))
    cluster.links.heal("orca", "lynx")
    eventually(lambda: has_noted("orca", run))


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
