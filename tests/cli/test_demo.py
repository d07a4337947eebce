import os
import signal
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest

import cubelake
from cubelake.demo.referee import compare
from cubelake.local import LocalCluster


def test_the_demo_checks_its_answers_stays_up_and_cleans_up(tmp_path):
    command = [sys.executable, "-m", "cubelake", "demo", "--years", "2", "--stay"]
    env = os.environ | {"TMPDIR": str(tmp_path), "CUBELAKE_TOKEN": "of.another.lake"}
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, cwd=tmp_path, env=env
    ) as demo:
        try:
            said = ""
            while "Ctrl-C" not in said:
                line = demo.stdout.readline()
                assert line, said
                said += line
            told = dict(
                line.split() for line in said.splitlines() if line.startswith(("Add", "Tok"))
            )
            listing = cubelake.connect(told["Address:"], token=told["Token:"]).ls()
            cluster = LocalCluster(next(tmp_path.glob("cubelake-demo-*")))
            processes = [cluster.processes.find(name) for name in cluster.names()]
        finally:
            demo.send_signal(signal.SIGINT)
            demo.communicate()
    assert demo.returncode == 0 and "identical to ecCodes" in said
    assert all(site.streams for site in listing.sites) and len(listing.sites) == 3
    assert (tmp_path / "cubelake-demo.png").read_bytes().startswith(b"\x89PNG")
    assert not cluster.folder.exists() and not any(process.is_running() for process in processes)


def test_the_check_notices_one_bit():
    values = np.array([[280.5], [281.5]])
    times = np.array(["1990-01-01", "1990-01-06"], "M8[s]")
    series = SimpleNamespace(key={"model": "icon"}, name="2t", times=times, values=values.copy())
    result = SimpleNamespace(series=lambda: [series])
    cut = {("icon", "2t"): ([19900101, 19900106], {"Paris": values})}
    compare(result, "Paris", cut)
    series.values[1] = np.nextafter(values[1], 0)
    with pytest.raises(cubelake.CubelakeError, match="differs from ecCodes"):
        compare(result, "Paris", cut)
