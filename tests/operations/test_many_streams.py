from cubelake.gateway.federation.summarizing import CHANGES_A_CALL
from tests.lake import Simulation


def test_a_listing_that_takes_several_calls_is_whole(make_cluster):
    cluster, run = make_cluster(), Simulation(nside=1)
    names = [f"run{day}" for day in range(CHANGES_A_CALL + 20)]
    with cluster.connect() as lake:
        for day, name in enumerate(names):
            lake.ingest(run.steps([day]), stream=name)
        cluster.stop("kestrel-gateway-1")
        cluster.start("kestrel-gateway-1")
        listed = lake.ls().sites[0].streams
        assert {stream.name: stream.fields for stream in listed} == dict.fromkeys(names, 2)
        run.check_readable(lake, range(len(names)))
