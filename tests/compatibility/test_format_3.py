"""What format 3 added. test_format_2.py reads back all the fields of this stored lake too."""

import pytest

import cubelake
from cubelake.node.shards.file import Shard
from tests.compatibility.store_format_3 import (
    ARCHIVE,
    CORRECTION,
    DEEP,
    FIRST_JOB,
    LATER_ARCHIVE,
    SECOND_JOB,
    SUBJECT,
)
from tests.compatibility.test_stored_clusters import unpacked


@pytest.mark.parametrize("archive", [ARCHIVE, LATER_ARCHIVE])
def test_its_cubes_attempts_and_schedules_are_as_they_were_left(make_cluster, archive):
    cluster = unpacked(archive, make_cluster)
    shards = cluster.folder.glob("data/*/v1/volumes/*.shard")
    assert {Shard(path, int(path.stem)).info.cubes for path in shards} == {True}
    lake = cluster.up().connect()
    FIRST_JOB.check_readable(lake, [0, 1])
    CORRECTION.check_readable(lake, [2])
    SECOND_JOB.check_readable(lake, [3, 4])
    everything = DEEP.request([], ["2t"]) | {"date": "all", "time": "all"}
    (due,) = lake.download(everything, partial=True).missing
    assert (due.reason, due.key["date"], due.key["time"]) == ("absent", "19900102", "1200")
    with pytest.raises(cubelake.Conflict, match="attempt"):
        lake.ingest(FIRST_JOB.steps([3]), stream="jobs", attempt=1)
    assert lake.ingest(SECOND_JOB.steps([5]), stream="jobs").steps[0].status == "saved"
    with pytest.raises(cubelake.Conflict, match="attempt"):
        lake.ingest(FIRST_JOB.steps([5]), stream="jobs", attempt=1)
    listed = [token["subject"] for token in lake.tokens()["tokens"]]
    assert (SUBJECT in listed) == (archive == LATER_ARCHIVE)
