"""An answer that does not fit on the gateway's disk."""

import json
import subprocess
import sys

import pytest

from tests.as_a_user import day, grib, open_bug

ON_A_SMALL_DISK = 'mount -t tmpfs -o size=8k none "$1" && shift && exec "$@"'
PRODUCE = """
import sys
import cubelake
from cubelake.frontends.conversion.worker import Assignment, Order, produce

lake, folder, form, body = sys.argv[1:]
try:
    produce(cubelake.connect(lake), Assignment(Order("", form, body.encode()), folder, 10**9, ""))
except Exception as error:
    print(type(error).__name__)
"""


@pytest.mark.parametrize("form", ["csv", pytest.param("netcdf", marks=open_bug(2852))])
def test_an_answer_that_has_no_room_says_so(shared_cluster, tmp_path, form):
    mounted = ["unshare", "--mount", "sh", "-c", ON_A_SMALL_DISK, "sh", tmp_path]
    if subprocess.run(["env", *mounted, "true"], capture_output=True).returncode:
        pytest.skip("this user cannot mount a small disk")
    shared_cluster.connect().ingest(grib(day(0), expver="room", ni=180, nj=91), "orca")
    body = json.dumps({"request": {"expver": "room", "date": day(0), "area": "global"}})
    command = [sys.executable, "-c", PRODUCE, shared_cluster.folder, tmp_path, form, body]
    done = subprocess.run([*mounted, *command], capture_output=True, text=True, check=True)
    assert done.stdout.strip() == "StorageFull"
