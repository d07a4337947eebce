"""Dask misreads a backward slice that starts before its axis."""

from tests.as_a_user import day, grib


def test_a_backward_slice_from_before_an_axis_is_empty(shared_cluster):
    lake, steps = shared_cluster.connect(), (0, 24, 48)
    lake.ingest([grib(day(n), 0, s, cls="od", expver="b316") for n in range(3) for s in steps])
    view = lake.open_dataset({"expver": "b316"}, chunks={})["2t"]
    for axis in view.dims[:2]:
        assert view.isel({axis: slice(-9, None, -1)}).compute().size == 0
        backward = {axis: slice(None, None, -1)}
        assert view.isel(backward).compute().identical(view.compute().isel(backward))
