"""Cursor after a rescue, as a user meets it on real processes."""

import os
import shutil
import subprocess
import sys
import time

import pytest

import cubelake
from tests.as_a_user import day, grib, lake


def test_a_cursor_repeats_nothing_after_a_rescue():
    with lake(sites=["kestrel", "orca"], gateways=1, nodes=3) as c:
        kestrel, run = (c.connect("kestrel"), {"expver": "0001"})

        def consume():
            return [
                (event.key["date"], event.ack())[0]
                for event in c.connect("orca").subscribe(run, cursor="c", timeout=3)
            ]

        kestrel.ingest([grib(day(i)) for i in range(3)])
        kestrel.copy(run, to="orca")
        c.stop("kestrel-node-1")
        [kestrel.ingest(grib(day(i))) for i in range(3, 8)]
        kestrel.copy(run, to="orca")
        assert len(consume()) == 8
        c.kill(*c.names("kestrel"))
        for folder in (
            c.data("kestrel-node-2"),
            c.data("kestrel-node-3"),
            os.path.dirname(c.config.sites["kestrel"].sqlite),
        ):
            shutil.rmtree(folder)
        c.start(*c.names("kestrel"), wait=False)
        time.sleep(5)
        rescue = ["rescue", c.config_path, "kestrel-gateway-1", "--accept-loss", c.folder / "found"]
        subprocess.run([sys.executable, "-m", "cubelake", *rescue], check=True, capture_output=True)
        with pytest.raises(cubelake.Conflict, match="delete the cursor"):
            next(c.connect("orca").subscribe(run, cursor="c", timeout=60))
