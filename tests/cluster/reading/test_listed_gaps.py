"""The gaps that a run's card and `ls` show."""

from tests.as_a_user import day, grib


def test_each_of_many_alternate_holes_is_a_gap(shared_cluster):
    lake, holes = shared_cluster.connect("orca"), range(11, 23, 2)
    lake.ingest([grib(day(n), expver="alt1") for n in range(40) if n not in holes])
    [run] = (one for one in lake.simulations().simulations if "alt1" in one.name)
    assert len(run.sites[0].gaps) == len(holes)
