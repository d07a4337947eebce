"""What `cost` says that a coarse map reads."""

from tests.lake import Simulation


def test_a_linear_map_reads_about_what_cost_says(shared_cluster):
    lake, run = shared_cluster.connect(), Simulation(nside=256)
    lake.ingest(run.steps(range(31), ["2t"]), "orca")
    lake.seal("orca")
    request = run.request(range(31), ["2t"], grid="5/5", reduce="monthly-mean")
    assert 0.5 < lake.cost(request).total.disk_bytes / lake.extract(request).read_bytes < 2
