"""A sample may be of a run that has neither `expver` nor `model`."""

import eccodes

from tests.as_a_user import day, grib


def test_the_runs_subscriber_does_not_hear_of_the_sample(make_cluster, run_cli, tmp_path):
    handle = eccodes.codes_new_from_message(grib(day(0)))
    eccodes.codes_set(handle, "deleteLocalDefinition", 1)
    eccodes.codes_set(handle, "centre", 7)
    (sample := tmp_path / "sample.grib2").write_bytes(eccodes.codes_get_message(handle))
    eccodes.codes_release(handle)
    cluster = make_cluster(nodes=1, copies=1)
    lake = cluster.connect()
    lake.ingest(sample)
    [key] = lake.keys({"date": "all"})
    run = {name: value for name, value in key.items() if name not in ("date", "time", "step")}
    heard = list(lake.subscribe(run, timeout=2))
    run_cli("verify", cluster, tmp_path)
    assert [event.kind for event in lake.subscribe(run, after=heard[-1].position, timeout=2)] == []
