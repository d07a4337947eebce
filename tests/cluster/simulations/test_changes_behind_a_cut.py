"""What a site does with a correction or a restart while it cannot ask the run's other site."""

import contextlib

import pytest

import cubelake
from tests.cluster.simulations.test_attempts import versions
from tests.lake import BOX, eventually


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=["orca", "lynx"], nodes=1, copies=1)


@contextlib.contextmanager
def cut(cluster):
    cluster.links.cut("orca", "lynx")
    try:
        yield
    finally:
        cluster.links.heal("orca", "lynx")
        for lake in map(cluster.connect, ("orca", "lynx")):
            eventually(lambda lake=lake: all(link["up"] for link in lake.status()["links"]))


def test_a_subscriber_ends_with_the_values_that_were_first_sent_behind_a_cut(cluster):
    (wrong, right), lynx, events = versions("c001"), cluster.connect("lynx"), []
    impatient = cluster.connect("lynx", timeouts=cubelake.Timeouts(retry=0))

    def listen():
        after = events[-1].position if events else None
        events.extend(lynx.subscribe({"expver": "c001"}, after=after, timeout=1, feature=BOX))

    lynx.ingest(wrong.steps([0]), "orca")
    eventually(lambda: listen() or events)
    with cut(cluster):
        with pytest.raises(cubelake.Unavailable, match="nothing was corrected"):
            impatient.ingest(right.field(0), replace=True)
        lynx.ingest(right.field(0))
    lynx.ingest(wrong.field(1, "msl"))  # The run goes on, and the subscriber with it.
    eventually(lambda: listen() or events[-1].key["date"].endswith("02"))
    assert lynx.ingest(right.field(0), replace=True).hidden
    eventually(lambda: listen() or any(one.kind == "withdrawn" for one in events))
    listen()
    assert [(one.kind, one.key["param"], one.site) for one in events[1:]] == [
        ("backfill", "167", "lynx"),
        ("step", "151", "lynx"),
        ("withdrawn", "167", "orca"),
        ("backfill", "167", "lynx"),
    ]
    assert not any(one.expired for one in events if one.kind != "withdrawn")
    fields = [f for one in events if one.result for f in one.result.fields()]
    (corrected,) = lynx.extract(right.request([0], ["2t"], feature=BOX)).fields()
    right.check_readable(lynx, [0], ["2t"])
    assert [f.values.tolist() for f in fields if f.key["param"] == "167"][-1] == [*corrected.values]


def test_a_restart_keeps_what_it_had_sent_to_a_site_that_is_now_cut_off(cluster):
    old, new = versions("c002")
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    orca.ingest(old.steps([1]), attempt=1)
    orca.ingest(old.steps([0], ["10u"]), attempt=2)
    with cut(cluster):
        new.rerun(lynx, [0], attempt=2)
    eventually(lambda: not list(orca.keys(old.request([1], site="orca"), partial=True)))
    old.check_readable(orca, [0], ["10u"])


def test_a_variable_for_a_run_that_began_behind_the_cut_hides_nothing(cluster):
    (run, _), orca, lynx = versions("c003"), cluster.connect("orca"), cluster.connect("lynx")
    with cut(cluster):
        orca.ingest(run.steps([0], ["2t"]))
        lynx.ingest(run.steps([0], ["msl"]), attempt=2)
    assert not lynx.download(run.request([0]), partial=True).partial
