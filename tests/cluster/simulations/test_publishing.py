"""A run is published whole, whatever its names, and no other run is published with it."""

import pytest

import cubelake
from tests import gribs
from tests.lake import Simulation, eventually


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def outsider_of(lake):
    return lake.with_token(lake.issue_token("outsider", "read")["token"])


def seen(reader, run):
    """Returns how many days of the run the reader gets, and whether they are called whole."""
    answer = reader.download({"expver": run.expver, "param": "2t", "date": "all"}, partial=True)
    return len(answer.messages()), bool(answer) and not answer.partial


def test_a_run_opens_under_all_its_names_at_all_sites(lake):
    run = Simulation("u001")
    lake.ingest(run.steps([0, 1]), project="p1", stream="u001-early")
    lake.ingest(run.steps([2, 3]), "lynx", stream="u001-late")
    assert lake.publish("u001-early").simulations == ["u001-early", "u001-late"]
    assert seen(outsider_of(lake), run) == (4, True)


def test_a_run_that_shares_a_name_is_published_only_with_the_other(lake):
    run, other, outsider = Simulation("u002"), Simulation("u003"), outsider_of(lake)
    lake.ingest(run.steps([0]), project="p1", stream="u002-alone")
    lake.ingest(run.steps([1]) + other.steps([1]), "lynx", project="p1", stream="u002-shared")
    with pytest.raises(cubelake.Conflict, match="u002-alone, u002-shared"):
        lake.publish("u002-alone")
    assert seen(outsider, run) == seen(outsider, other) == (0, False)
    lake.publish({"source": ["u002-alone", "u002-shared"]})
    assert (seen(outsider, run), seen(outsider, other)) == ((2, True), (1, True))


def test_new_keys_are_not_published_by_their_name(lake):
    run, new = Simulation("u004"), Simulation("u005")
    lake.ingest(run.steps([0]), project="p1", stream="u004-name")
    lake.publish("u004-name")
    for fields, name in (
        (new.steps([1]), "u004-name"),
        (run.steps([1]) + new.steps([1]), "u004-unused"),
    ):
        with pytest.raises(cubelake.Conflict, match="would open a private run"):
            lake.ingest(fields, project="p1", stream=name)
    assert seen(lake, new) == (0, False)


def test_a_part_that_was_saved_beside_a_private_run_behind_a_cut_is_missed(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1)
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    run, other, outsider = Simulation("u006"), Simulation("u007"), outsider_of(orca)
    eventually(lambda: all(link["up"] for link in orca.status()["links"]))
    orca.ingest(run.steps([0, 1]), project="p1", stream="early")
    cluster.links.cut("orca", "lynx")
    orca.publish("early", "orca")
    lynx.ingest(run.steps([2]) + other.steps([2]), project="p1", stream="late")
    cluster.links.heal("orca", "lynx")
    eventually(lambda: seen(orca, run) == (3, True))
    assert (seen(outsider, run), seen(outsider, other)) == ((2, False), (0, False))
    with pytest.raises(cubelake.Incomplete, match="has not opened all of the run"):
        outsider.download({"expver": run.expver, "param": "2t", "date": "all"})
    orca.publish("late")
    assert seen(outsider, run) == (3, True)


def test_usage_shows_an_outsider_only_the_published_starts(lake):
    keys = {"class": "od", "stream": "oper", "type": "fc", "expver": "u090"}
    names = {20200101: "u090-shown", 20200102: "u090-hidden", 20200103: None, 20200104: None}
    for date, name in names.items():
        lake.ingest(gribs.message({"dataDate": date}), set=keys, project="p1", stream=name)
        if date % 2:
            lake.publish(keys | {"date": date})
        lake.download(keys | {"date": date})

    def counts(reader):
        return sorted(one.requests for one in reader.usage().runs if "u090" in one.name)

    assert (counts(lake), counts(outsider := outsider_of(lake))) == ([1, 1, 2], [1, 1])
    assert "hidden" not in str(outsider.usage())


def test_keys_that_only_share_a_default_name_are_not_published_with_it(lake):
    def save(expver, experiment):
        terms = {"set": {"experiment": experiment}, "stream": f"{expver} {experiment}"}
        lake.ingest(Simulation(expver).steps([0]), sites[experiment], project="p1", **terms)

    sites = {"sst+4k": "orca", "sst-4k": "lynx"}
    for experiment in sites:
        save("u091", experiment)
    with pytest.raises(cubelake.Conflict, match="would open with it"):
        lake.publish("u091 sst+4k")
    assert not list(outsider_of(lake).keys({"expver": "u091"}))
    assert len(lake.publish({"expver": "u091"}).simulations) == 2
    save("u092", "sst+4k")
    lake.publish("u092 sst+4k")
    with pytest.raises(cubelake.Conflict, match="would be open with it"):
        save("u092", "sst-4k")


def test_a_writer_publishes_no_run_that_only_another_site_holds(lake):
    run = Simulation("u093")
    lake.ingest(run.steps([0]), "lynx", project="p1")
    at_orca, at_lynx = (
        lake.with_token(lake.issue_token("job", "write", site, projects=["p1"])["token"])
        for site in ("orca", "lynx")
    )
    with pytest.raises(cubelake.Forbidden, match="only the site 'orca'"):
        at_orca.publish({"expver": run.expver})
    assert seen(outsider_of(lake), run) == (0, False)
    at_lynx.publish({"expver": run.expver}, site="lynx")
    assert seen(outsider_of(lake), run) == (1, True)
