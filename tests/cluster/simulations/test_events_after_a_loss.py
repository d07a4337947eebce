"""Events after a loss, as a user meets it on real processes."""

import glob
import os
import shutil
import subprocess
import sys
import time
from itertools import islice

import pytest

import cubelake
from cubelake.config import save_config
from tests.as_a_user import day, grib, lake
from tests.cluster.simulations.federation import Federation

RUN = {"expver": "0001"}


def told(events):
    return [(event.kind, int(event.key["date"])) for event in events]


def test_a_cursor_outlives_a_removed_site():
    with lake(sites=["kestrel", "lynx"], nodes=1, copies=1, gateways=1) as c:
        kestrel = c.connect("kestrel")
        c.links.set("kestrel", "lynx", delay=0.06)
        before, after = (c.config, c.config)
        kestrel.ingest([grib(day(i)) for i in range(3)], site="lynx")
        kestrel.copy(RUN, to="kestrel")
        time.sleep(2)
        for event in list(kestrel.subscribe(RUN, cursor="files", timeout=0)):
            event.ack()
        c.kill(*c.names("lynx"))
        del after.sites["lynx"]
        after.routes = {}
        after.revisions = {"kestrel": 1}
        save_config(after, c.config_path)
        try:
            c.reload()
            assert not list(c.connect("kestrel").subscribe(RUN, cursor="files", timeout=3))
        finally:
            save_config(before, c.config_path)


def test_a_site_that_is_created_again_refuses_old_cursors_and_has_its_new_steps_told():
    with Federation() as f:
        for name, host in zip(["kestrel", "orca"], (hosts := f.machines(1, 2)), strict=True):
            f.hosts["sites"][name] = dict(gateways=[host], nodes=[host], copies=1)
        f.begin()
        f.connect("orca").ingest([grib(day(i)) for i in range(4)])
        f.connect("orca").copy(RUN, to="kestrel")
        for event in islice(f.connect("kestrel").subscribe(RUN, cursor="job", timeout=60), 4):
            event.ack()
        f.stop(*f.units(hosts[1]))
        for path in (f.top / "data").glob("*orca*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        f.start(hosts[1])
        f.create("orca", "--data-lost-for-good")
        assert not f.deploy()[0]
        reader = f.connect("kestrel")
        *_, last = islice(reader.subscribe(RUN, timeout=60), 4)
        with pytest.raises(cubelake.Conflict, match="delete the cursor"):
            next(reader.subscribe(RUN, cursor="job", timeout=60))
        with pytest.raises(cubelake.Conflict, match="`position`"):
            next(reader.subscribe(RUN, after=2, timeout=60))
        f.connect("orca").ingest([grib(day(i), seed=1) for i in range(2)], replace=True)
        later = told(reader.subscribe(RUN, after=last.position, timeout=2))
    for date in day(0), day(1):
        assert [kind for kind, own in later if own == date] == ["withdrawn", "backfill"]
    assert len(later) == 4


def test_a_withdrawal_after_a_rescue_is_told():
    def rescue(cluster):
        """The site loses its catalog and two of its three disks while it is down."""
        cluster.stop(*cluster.names())
        [shutil.rmtree(cluster.data(name)) for name in cluster.names(role="node")[:2]]
        [os.unlink(path) for path in glob.glob(cluster.config.sites["orca"].sqlite + "*")]
        cluster.start(*cluster.names(role="node"))
        cluster.start(*cluster.names(role="gateway"), wait=False)
        for words in (
            [
                "rescue",
                cluster.config_path,
                "orca-gateway-1",
                "--accept-loss",
                cluster.folder / "found",
            ],
            ["health", cluster.config_path, "orca-gateway-1", "--wait", "120"],
            ["settle", cluster.folder, "--timeout", "120"],
        ):
            subprocess.run(
                [sys.executable, "-m", "cubelake", *words], check=True, capture_output=True
            )

    with lake(sites=["orca"], gateways=1) as cluster:
        run = {"expver": "0001"}
        cluster.connect().ingest([grib(day(i)) for i in range(4)])
        cluster.connect().withdraw(run | {"date": day(2)}, reason="in doubt")
        rescue(cluster)
        client = cluster.connect()
        *_, last = client.subscribe(run, timeout=1)
        assert client.withdraw(run | {"date": day(1)}, reason="wrong forcing").hidden
        assert client.reinstate(run | {"date": day(2)}).shown
        with pytest.raises(cubelake.Conflict, match="rescue"):
            next(client.subscribe(run, after=last.sequence + 1, timeout=1))
        client.ingest(grib(day(4)))
        later = told(client.subscribe(run, after=last.position, timeout=1))
    assert later == [("withdrawn", day(1)), ("backfill", day(2)), ("step", day(4))]
