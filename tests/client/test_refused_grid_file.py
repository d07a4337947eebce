"""A grid file that comes with fields which are refused."""

import numpy as np
import pytest

import cubelake
from tests import gribs
from tests.client.test_grid_files import BOX, INSIDE, csv_file, field


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file is replaced first")
def test_a_refused_ingest_leaves_the_grid_file_as_it_was(make_cluster, tmp_path):
    with make_cluster(nodes=1, copies=1).connect() as lake:
        lake.ingest(field(1), grid=csv_file(tmp_path))
        other_bytes = gribs.changed(field(1, step=6), {"step": 0})
        with pytest.raises(cubelake.Conflict, match="different bytes"):
            lake.ingest(other_bytes, grid=csv_file(tmp_path, 5), replace_grid=True)
        [series] = lake.extract({"param": "all"}, feature=BOX).series()
    assert np.array_equal(series.index, INSIDE)
