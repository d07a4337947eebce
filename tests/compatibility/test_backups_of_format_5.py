"""A site of an upgraded lake goes back to a backup that is in format 5."""

import shutil

import pytest

from cubelake import Timeouts
from cubelake.errors import Unavailable
from cubelake.protocol.formats import FORMAT
from tests.as_a_user import day, grib, lake
from tests.cluster.failures.test_restores import copy_aside
from tests.compatibility.test_earlier_releases import release, restart
from tests.compatibility.test_maintenance_across_an_upgrade import end_maintenance, formats
from tests.lake import eventually

__all__ = ["release"]
SHAPE = {"sites": ["kestrel", "orca"], "nodes": 1, "copies": 1, "gateways": 1}


def upgrade(cluster, monkeypatch):
    monkeypatch.undo()
    restart(cluster, cluster.names())
    eventually(lambda: formats(cluster.connect("orca")) == {FORMAT})


def restore_kestrel(cluster):
    cluster.stop(*cluster.names("kestrel"))
    for folder in cluster.folder.glob("data/kestrel*"):
        shutil.rmtree(folder)
        shutil.copytree(cluster.folder / "copy" / folder.name, folder)
    cluster.start(*cluster.names("kestrel"))


def test_it_saves_nothing_while_another_site_answers_for_it(release, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(**SHAPE) as c:
        c.connect("kestrel").ingest(grib(day(0)), site="kestrel")
        copy_aside(c)
        c.up()
        upgrade(c, monkeypatch)
        c.connect("kestrel").maintenance("kestrel")
        c.links.cut("kestrel", "orca")
        restore_kestrel(c)
        with pytest.raises(Unavailable):
            c.connect("kestrel", timeouts=Timeouts(retry=0)).ingest(grib(day(1)), site="kestrel")


def test_it_applies_later_takeovers_though_it_was_closed(release, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(**SHAPE) as c:
        kestrel, orca = c.connect("kestrel"), c.connect("orca")
        kestrel.ingest(grib(day(0)), site="kestrel", attempt=1)
        kestrel.maintenance("kestrel")
        copy_aside(c)
        c.up()
        end_maintenance(kestrel, "kestrel")
        orca.ingest(retaken := grib(day(0), seed=1), site="orca", attempt=2)
        upgrade(c, monkeypatch)
        restore_kestrel(c)
        eventually(lambda: formats(orca) == {FORMAT})
        end_maintenance(kestrel, "kestrel")
        assert orca.download({"param": 167, "date": day(0)}).messages() == [retaken]
