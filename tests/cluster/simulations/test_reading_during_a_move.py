"""Sites are read a moment apart, and a step that moves in that moment is still in the answer."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.lake import Simulation, eventually


def test_steps_that_move_between_two_sites_reads_are_delivered(make_cluster):
    sites, patient = ["kestrel", "orca", "lynx"], {"silence": 60, "site_deadline": 60}
    cluster = make_cluster(sites=sites, gateways=1, settings=patient)
    kestrel, orca, lynx = map(cluster.connect, sites)
    run = Simulation("move")
    orca.ingest(run.steps(range(4)))
    everything, oldest = {"expver": run.expver, "param": "all", "date": "all"}, run.request([0, 1])
    before = kestrel.download(everything).messages()

    cluster.links.cut("kestrel", "orca", one_way=True)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(kestrel.download, everything)
        time.sleep(1)  # Lynx has answered that it has nothing, and Orca has yet to be asked.
        lynx.copy(oldest | {"site": "orca"}, to="lynx")
        # Through Lynx, which need not wait to hear from Kestrel.
        order = "POST", "/v1/releases?site=orca", {"selector": oldest}, "lynx"
        release = pool.submit(lynx.call, *order)
        eventually(lambda: not list(orca.keys(oldest | {"site": "orca"})))
        cluster.links.heal("kestrel", "orca")
        assert sorted(answer.result().messages()) == sorted(before)
        assert [one["steps"] for one in release.result()["released"]] == [2]
