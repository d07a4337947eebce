"""A file that is written while it is ingested gives an error, and never half a step."""

import os

import pytest

from cubelake import BadGrib, grib
from tests.lake import Simulation

RUN = Simulation("chng", nside=64)


@pytest.mark.parametrize("kept", [0, 3, 200], ids=["emptied", "cut", "grown"])
def test_a_file_that_changes_while_it_is_read_is_refused(tmp_path, kept):
    field = RUN.field(0)
    (path := tmp_path / "run.grib").write_bytes(field * (1 + (9 << 20) // len(field)))
    fields = grib.scan(path)
    next(fields)
    os.truncate(path, kept * len(field))
    with pytest.raises(BadGrib, match="changed while it was being read"):
        list(map(bytes, fields))


def test_a_file_that_is_written_again_before_it_is_sent_saves_nothing(make_cluster, tmp_path):
    lake = make_cluster(nodes=1, copies=1).connect()
    (path := tmp_path / "run.grib").write_bytes(RUN.steps([0]))
    os.utime(path, (0, 0))

    def write_again(saved, total):
        path.write_bytes(RUN.steps([0], ["2t"]) + RUN.steps([1]))

    with pytest.raises(BadGrib, match="changed while it was being read"):
        lake.ingest(path, progress=write_again)
    assert not list(lake.keys())
