"""Some builds of Python, such as conda-forge's, lack `os.memfd_create`."""

import cubelake
from tests.as_a_user import POINT, day, grib


def test_a_run_that_analysts_follow_takes_new_steps(make_cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import os\ndel os.memfd_create\n")
    cluster = make_cluster(nodes=1, copies=1, settings={"disk_operations": 200}, start=False)
    cluster.start(*cluster.names(), env={"PYTHONPATH": str(tmp_path)})
    lake = cluster.connect(timeouts=cubelake.Timeouts(retry=5))
    for number in range(4):
        assert lake.ingest(grib(day(number))).fields == 1
        for _ in range(12):
            lake.extract({"param": 167, "date": "all"}, feature=POINT, partial=True)
