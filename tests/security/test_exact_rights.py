"""A right, or its loss, reaches no further than what it names."""

import io

import pytest

import cubelake
from cubelake.client.write.following import follow
from cubelake.config import Grant, save_config
from cubelake.grib.messages.gaps import RESCUE_LABEL
from tests.as_a_user import day, grib
from tests.lake import eventually
from tests.provider import Provider


def acting(lake, *who):
    return lake.with_token(lake.issue_token(*who)["token"])


def test_a_mirror_goes_on_without_a_project_that_its_owner_has_lost(make_cluster, tmp_path):
    def grant(*projects):
        config = cluster.config
        config.sign_in.grants = [
            Grant(claim="team", value="modellers", role="write", site="orca", projects=[*projects])
        ]
        save_config(config, cluster.config_path)
        cluster.reload()

    with Provider(tmp_path) as provider:
        provider.serve(cluster := make_cluster(sites=["orca", "lynx"], nodes=1, copies=1))
        grant("p1", "finished")
        orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
        writer = orca.with_token(provider.token("max"))
        writer.mirror({"expver": ["0001", "0002"]}, "orca")
        grant("p1")
        lynx.ingest(grib(day(0), expver="0002"), project="finished", stream="private")
        lynx.ingest(grib(day(0)), project="-", stream="open")
        assert eventually(lambda: orca.mirrors("orca")[0].simulations, 60) == ["open"]
        eventually(lambda: "leaves out a project" in writer.mirrors("orca")[0].trouble)


def test_another_writer_gives_a_new_variable_the_runs_own_schedule(shared_cluster):
    orca, lynx = shared_cluster.connect("orca"), shared_cluster.connect("lynx")
    ana, bo = (acting(orca, name, "write", "orca") for name in ("x855-ana", "x855-bo"))
    ana.ingest(grib(day(0), expver="x856"), schedule="1d")
    acting(lynx, "x855-analyst", "write", "lynx").copy({"expver": "x856"}, to="lynx")
    assert bo.ingest(grib(day(0), expver="x856", param=151), schedule="1d").steps


def test_following_a_pipe_keeps_a_rescues_label(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # The refused step is set aside in the working directory.
    writer = acting(shared_cluster.connect("orca"), "x855-bo", "write", "orca")
    pipe = io.BytesIO(RESCUE_LABEL + grib(day(0), expver="x857"))
    with pytest.raises(cubelake.BadRequest, match="rescue has lost"):
        list(follow(pipe, writer.step, {}, 1))
    pipe.seek(0)
    assert len(list(follow(pipe, lambda: writer.step(project="-"), {}, 1))) == 1


def test_a_site_that_hears_later_opens_only_the_published_keys(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1)
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    outsider = acting(lynx, "outsider", "read")

    def read(experiment):
        request = {"experiment": experiment, "param": 167, "date": day(1)}
        return outsider.download(request, partial=True).messages()

    orca.ingest(grib(day(0)), set={"experiment": "sst+4k"}, stream="warm", project="p1")
    lynx.ingest(grib(day(1)), set={"experiment": "sst+4k"}, stream="later", project="p1")
    lynx.ingest(grib(day(1)), set={"experiment": "sst-4k"}, stream="cold", project="p1")
    cluster.links.cut("orca", "lynx")
    orca.publish("warm", site="orca")
    cluster.links.heal("orca", "lynx")
    eventually(lambda: read("sst+4k"), 60)
    assert not list(outsider.keys({"experiment": "sst-4k"}))
    with pytest.raises(cubelake.Conflict, match="would be open with it"):
        lynx.ingest(grib(day(2)), set={"experiment": "sst-4k"}, stream="colder", project="p1")


def test_the_same_word_under_another_key_is_not_published(shared_cluster):
    lake = shared_cluster.connect("orca")
    for key in "experiment", "activity":
        lake.ingest(
            grib(day(0), expver="x859"), set={key: "ctrl"}, stream=f"x859-{key}", project="p1"
        )
    with pytest.raises(cubelake.Conflict, match="would open with it"):
        lake.publish("x859-experiment")
    assert not list(acting(lake, "outsider", "read").keys({"expver": "x859"}))


@pytest.mark.parametrize(("site", "expver"), [("orca", "x351"), ("lynx", "y351")])
def test_another_writer_cannot_declare_a_variable_that_is_there(shared_cluster, site, expver):
    ana = acting(shared_cluster.connect("orca"), f"{expver}-ana", "write", "orca")
    bo = acting(shared_cluster.connect(site), f"{expver}-bo", "write", site)
    ana.ingest(grib(day(0), expver=expver), schedule="1d")
    shared_cluster.connect("lynx").copy({"expver": expver}, to="lynx")
    msl = [grib(day(0), time, expver=expver, param=151) for time in (0, 600, 1200)]
    ana.ingest(msl[:2])
    for field in msl[0], msl[2]:
        with pytest.raises(cubelake.Forbidden):
            bo.ingest(field, schedule="1d")
    asked = {"expver": expver, "param": 151, "date": "all", "time": "all"}
    assert ana.download(asked).messages() == msl[:2]
    assert bo.ingest(msl[2]).steps
    for at in 0, 0, 1:
        assert bo.ingest(grib(day(at), expver=expver, param=165), schedule="1d").steps
