"""Each answer says where its time went, and can be found in the logs."""

import json
import re
import threading

import pytest

from cubelake.errors import BadRequest, Incomplete, Unauthorized
from cubelake.gateway.timing import SiteCalls
from cubelake.protocol.timings import SiteTimings
from cubelake.scheduling.spent import Spent
from tests.lake import Simulation, eventually

POINT = {"type": "timeseries", "points": [[50, 10]]}
AT_ENTRY = ["freshness", "admission", "parsing", "sites", "judging"]
SITES = ("kestrel", "orca")
RUN, LARGE = Simulation(), Simulation("0002", nside=128)
GATEWAY = "kestrel-gateway-1"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(sites=SITES, nodes=1, copies=1, settings={"silence": 30})
    with cluster.connect("kestrel") as lake:
        lake.ingest(RUN.steps(range(3)), "kestrel")
        lake.ingest(RUN.steps(range(3, 6)), "orca")
        lake.ingest(LARGE.steps(range(12)), "orca")
    return cluster


def logged(cluster, request_id):
    def lines():
        own = [
            line
            for line in cluster.processes.log(GATEWAY).read_text().splitlines()
            if request_id in line
        ]
        return [line for line in map(json.loads, own) if line["message"] == "request"]

    (line,) = eventually(lines)
    return line


def test_a_point_s_phases_add_up_at_the_entry_and_at_each_site(cluster):
    result = cluster.connect("kestrel").extract(RUN.request(range(6)), feature=POINT)
    timings = result.timings
    assert logged(cluster, result.request_id)["route"] == "/v1/extract"
    assert 0 < sum(timings[phase] for phase in AT_ENTRY) <= timings["total"] <= result.seconds
    for site in SITES:
        own = {name.removeprefix(f"{site}."): timings[name] for name in timings if site in name}
        parts = own["link"] + own["freshness"] + own["planning"] + own["reading"]
        assert parts <= own["opening"] <= timings["sites"]
        assert 0 < own["last.computing"] < own["machines.last"] <= own["reading"]


def test_a_batched_answer_and_a_statistic_have_the_timings_of_their_batches(cluster):
    lake, request = cluster.connect("kestrel"), LARGE.request(range(12))
    box = {"type": "boundingbox", "points": [[-80, 0], [80, 350]]}
    answers = [
        lake.extract(request, feature=box),
        lake.extract(request, feature=box, reduce={"time": "mean", "period": "all"}),
        lake.download(request),
    ]
    for answer in answers:
        assert 0 < answer.timings["orca.machines.last"] <= answer.timings["orca.reading"]
        assert answer.timings["orca.relaying"] <= answer.timings["relaying"]
    assert len({answer.request_id for answer in answers}) == 3
    assert (answers[0].last_site, answers[0].last_machine) == ("orca", "orca-node-1")


def test_a_slow_request_names_the_machine_that_was_last(cluster):
    lake = cluster.connect("kestrel")
    cluster.pause("orca-node-1")
    threading.Timer(1.5, cluster.resume, ["orca-node-1"]).start()
    result = lake.extract(RUN.request(range(6)), feature=POINT)
    RUN.check(result, range(6))
    line = logged(cluster, result.request_id)
    assert (line["last_site"], line["last_machine"]) == ("orca", "orca-node-1")
    assert line["timings"]["orca.machines.last"] > 0.25
    assert result.last_machine == "orca-node-1"


def test_a_refusal_has_its_request_id(cluster):
    lake = cluster.connect("kestrel")
    for kind, own, request in [
        (Incomplete, lake, RUN.request(range(9))),
        (BadRequest, lake, RUN.request(range(6), modle="icon")),
        (Unauthorized, lake.with_token("no token"), RUN.request(range(6))),
    ]:
        with pytest.raises(kind) as refusal:
            own.extract(request, feature=POINT)
        assert logged(cluster, refusal.value.request_id)["outcome"] == kind.code


@pytest.mark.parametrize("days, phases", [(6, {"orca.link", "orca.reading"}), (9, {"sites"})])
def test_http_has_server_timing(cluster, ask, days, phases):
    body = {"request": RUN.request(range(days), feature=POINT)}
    header = ask(cluster, GATEWAY, "POST", "/v1/extract", body).headers["Server-Timing"]
    metrics = [re.fullmatch(r"([\w.]+);dur=\d+\.\d+", one) for one in header.split(", ")]
    assert {metric[1] for metric in metrics} >= {"freshness", "total", *phases}


def test_a_machine_is_done_at_its_last_reply():
    quick, waiting = Spent(0.5, computing=0.25, disk=0.25), Spent(6, disk=1, helpers=3)
    calls = [(f"node-{n}", 100.0, 101.0 + n, quick, False) for n in range(10)]
    summed = SiteTimings(calls=[("node-0", 112.0, 120.0, waiting, False), *calls]).summed_up()
    seconds = summed.seconds
    assert summed.last_machine == "node-0"
    assert [seconds[f"machines.{some}"] for some in ("half", "most", "last")] == [6, 10, 20]
    assert (seconds["most.computing"], seconds["most.sending"]) == (0.25, 5.5)
    activities = "unasked", "computing", "disk", "helpers", "waiting", "sending"
    assert [seconds[f"last.{activity}"] for activity in activities] == [12, 0, 1, 3, 2, 2]


@pytest.mark.parametrize("stood_in, seconds", [(False, (3, 0)), (True, (0, 3))])
def test_a_stand_in_is_told_from_a_second_call(stood_in, seconds):
    calls = [("a", 0.0, 1.0, Spent(), False), ("b", 3.0, 4.0, Spent(), stood_in)]
    summed = SiteTimings(calls=calls).summed_up().seconds
    assert (summed["last.unasked"], summed["last.standing_by"]) == seconds


def test_batches_are_averaged_and_the_slowest_names_the_last_machine():
    calls = SiteCalls()
    calls.note_opened(SiteTimings({"planning": 1, "total": 1}), took=3)
    for reading, machine in (1, "a"), (7, "b"), (4, "c"):
        calls.note_batch(SiteTimings({"reading": reading, "total": reading}, machine), reading + 2)
    expected = {"opening": 3, "link": 2, "planning": 1, "reading": 4, "sending": 2}
    assert calls.timings() == SiteTimings(expected, "b")
