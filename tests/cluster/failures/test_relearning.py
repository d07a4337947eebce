"""A site that goes back to a backup regains what it had told the others."""

from tests.as_a_user import day, grib
from tests.cluster.failures.test_restores import copy_aside, restore
from tests.lake import eventually


def start_without_orca(cluster):
    cluster.start(*(name for name in cluster.names() if name not in cluster.names("orca")))
    kestrel = cluster.connect("kestrel")
    eventually(lambda: all(one["up"] for one in kestrel.status()["links"] if one["site"] != "orca"))
    kestrel.maintenance("kestrel", end=True, stopped=["orca"])


def test_a_restored_site_relearns_its_own_orders_though_it_has_stated_later_facts(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca", "lynx"], nodes=1, copies=1, gateways=1)
    kestrel, data, run = cluster.connect("kestrel"), cluster.folder / "data", {"expver": "0001"}
    kestrel.ingest([grib(day(at)) for at in range(6)], attempt=1)
    for site in "orca", "lynx":
        kestrel.copy(run, to=site)
    copy_aside(cluster)
    cluster.up()
    kestrel.withdraw(run | {"date": day(1)}, "wrong forcing")
    kestrel.restart(run | {"date": f"{day(4)}/to/.."}, 2)
    restore(cluster, *(path.name for path in data.glob("[kl]*")))
    start_without_orca(cluster)
    kestrel.ingest(grib(day(6)), attempt=2)
    cluster.start(*cluster.names("orca"))

    def served(site):
        request = run | {"param": 167, "date": f"{day(0)}/to/{day(5)}", "site": site}
        return kestrel.download(request, partial=True).messages()

    left = [grib(day(at)) for at in (0, 2, 3)]
    eventually(lambda: served("kestrel") == served("lynx") == left)


def test_an_order_that_is_relearnt_spares_what_a_takeover_has_sent_again(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1)
    kestrel, data = cluster.connect("kestrel"), cluster.folder / "data"
    days = {"expver": "0001", "param": 167, "date": f"{day(0)}/to/{day(2)}"}
    kestrel.ingest([grib(day(at)) for at in range(3)], attempt=1)
    copy_aside(cluster)
    cluster.up()
    for at in range(30):
        kestrel.ingest(grib(day(at), expver="0002"))
    kestrel.ingest(grib(day(0), seed=1), attempt=2)
    kestrel.withdraw(days | {"date": [day(1), day(2)]}, "wrong forcing")
    restore(cluster, *(path.name for path in data.glob("kestrel*")))
    start_without_orca(cluster)
    kestrel.ingest(sent := [grib(day(0)), grib(day(1))], attempt=3)
    cluster.start(*cluster.names("orca"))
    eventually(lambda: kestrel.download(days, partial=True).messages() == sent)


def test_another_sites_withdrawal_spares_what_a_takeover_has_sent_again(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1)
    kestrel, data = cluster.connect("kestrel"), cluster.folder / "data"
    days = {"expver": "0001", "param": 167, "date": [day(0), day(1)]}
    kestrel.ingest([grib(day(0)), grib(day(1))], attempt=1)
    copy_aside(cluster)
    cluster.up()
    for at in range(30):
        kestrel.ingest(grib(day(at), expver="0002"))
    cluster.connect("orca").withdraw(days, "wrong forcing")
    restore(cluster, *(path.name for path in data.glob("kestrel*")))
    start_without_orca(cluster)
    kestrel.ingest(grib(day(0)), attempt=2)
    cluster.start(*cluster.names("orca"))
    eventually(lambda: len(kestrel.download(days, partial=True).messages()) < 2)
    assert kestrel.download(days, partial=True).messages() == [grib(day(0))]


def test_another_sites_takeover_spares_what_a_later_one_has_sent_again(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1)
    kestrel, data = cluster.connect("kestrel"), cluster.folder / "data"
    days = {"expver": "0001", "param": 167, "date": [day(0), day(1)], "site": "kestrel"}
    kestrel.ingest([grib(day(0)), grib(day(1))], attempt=1)
    copy_aside(cluster)
    cluster.up().connect("orca").ingest([grib(day(at), seed=1) for at in (0, 1)], attempt=2)
    restore(cluster, *(path.name for path in data.glob("kestrel*")))
    start_without_orca(cluster)
    kestrel.ingest(grib(day(0)), attempt=3)
    cluster.start(*cluster.names("orca"))
    eventually(lambda: len(kestrel.download(days, partial=True).messages()) < 2)
    assert kestrel.download(days, partial=True).messages() == [grib(day(0))]
