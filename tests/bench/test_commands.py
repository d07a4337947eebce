"""The subcommands against a real cluster, at a small size."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

SHAPE = ("--years", "1", "--nside", "32", "--processes", "2")


@pytest.fixture(scope="module")
def cluster(make_module_cluster, run_cli, tmp_path_factory):
    cluster = make_module_cluster(sites=("kestrel", "orca"), nodes=1, copies=1)
    kept = tmp_path_factory.mktemp("gribs")
    for site in ("kestrel", "orca"):
        run_cli("bench", "load", cluster.folder, *SHAPE, "--site", site, "--keep", kept)
    assert len(list(kept.iterdir())) == 2
    return cluster


@pytest.fixture
def bench(run_cli):
    return lambda *args, **options: json.loads(run_cli("bench", *args, "--json", **options).stdout)


def test_once_times_every_class_warm_and_cold(cluster, bench):
    caches = ("--cache", "warm", "--cache", "cold")
    report = bench("once", cluster.folder, "--runs", "2", *caches, "--seed", "1", "--running", "0")
    assert (report["fields"], report["layout"]) == (8 * 365, "true size")
    assert len(report["timings"]) == 6
    for timing in report["timings"]:
        assert (timing["waits"]["requests"], timing["waits"]["misses"]) == (2, {})
        assert timing["waits"]["site_bytes"] > 0
        assert (timing["disk"] is None) == (timing["page_cache"] == "warm")
    assert report["fan_outs"]["point"] == {"calls": 2, "nodes": 2, "busiest": 1}
    point = report["timings"][3]
    assert point["disk"]["reads"] >= 2
    assert point["disk"]["bytes"] >= point["waits"]["read_bytes"]


def test_a_running_simulation_goes_on_and_its_newest_steps_are_asked_for(cluster, bench):
    options = ("--class", "point", "--runs", "3", "--lead-in", "100", "--seed", "0")
    (timing,) = bench("once", cluster.folder, *options)["timings"]
    assert timing["waits"]["misses"] == {}
    with cluster.connect() as lake:
        request = {"expver": "0001", "model": "ifs-nemo", "param": "2t", "date": "all"}
        assert len(lake.extract(request, feature={"type": "timeseries", "points": [[0, 0]]})) > 465


def test_a_wrong_answer_fails_the_command(cluster, run_cli, tmp_path):
    run_cli("bench", "prepare", tmp_path, *SHAPE, "--seed", "1")
    options = ("--oracle", tmp_path, "--class", "point", "--running", "0")
    done = run_cli("bench", "once", cluster.folder, *options, check=False)
    assert done.returncode == 1
    assert "5 wrong" in done.stdout


def test_a_mix_finds_its_wrong_answers_once_it_is_over(cluster, run_cli, bench, tmp_path):
    run_cli("bench", "prepare", tmp_path, *SHAPE, "--seed", "1")
    options = ("--rate", "20000", "--seconds", "1", "--seed", "1", "--oracle", tmp_path)
    options += ("--share", "point=1", "--running", "0", "--cache", "warm")
    waits = bench("mix", cluster.folder, *options, check=False)["waits"]["point"]
    assert waits["misses"] == {"wrong": waits["requests"]}


def test_two_generators_and_their_side_load_merge_into_one_report(cluster, bench, tmp_path):
    def generate(number):
        return bench(
            *("mix", cluster.url(), "--token", cluster.token, "--oracle", cluster.folder / "bench"),
            *("--rate", "20000", "--seconds", "3", "--seed", "1", "--processes", "1"),
            *("--ingest", "8", "--greedy", "1", "--slow-readers", "1", "--lead-in", "0"),
            *("--generators", "2", "--generator", str(number), "--records", tmp_path / str(number)),
        )

    with ThreadPoolExecutor() as pool:
        halves = list(pool.map(generate, [0, 1]))
    whole = bench("report", tmp_path / "0", tmp_path / "1", "--window", "1")
    assert whole["waits"].keys() >= {"point", "ingest", "greedy", "slow"}
    assert whole["waits"]["ingest"]["requests"] == 6
    assert whole["waits"]["point"]["requests"] == sum(
        h["waits"]["point"]["requests"] for h in halves
    )
    assert len(whole["windows"]) >= 3
    point = whole["breakdowns"]["point"]
    assert 0 < point["limit"] < point["typical"]["site.opening"] < point["slowest"]["wait"]
    assert whole["calls_per_request"] >= 2 == whole["fan_out"]["nodes"]


def test_requests_to_a_lake_that_lost_a_site_are_misses(cluster, bench):
    names = cluster.names("orca", "node")
    cluster.kill(*names)
    try:
        options = ("--rate", "20000", "--seconds", "1", "--patience", "1", "--seed", "1")
        options += ("--share", "point=1", "--running", "0", "--cache", "warm")
        report = bench("mix", cluster.folder, *options, check=False)
    finally:
        cluster.start(*names)
        cluster.wait_ready(*cluster.names())
    waits = report["waits"]["point"]
    assert sum(waits["misses"].values()) == waits["requests"] > 0
    assert (waits["p50"], report["within_table"]) == (None, False)


def test_ingest_reads_back_what_it_wrote(cluster, bench):
    report = bench("ingest", cluster.folder, "--steps", "5", "--writers", "2", "--processes", "1")
    assert (report["fields"], report["copies"], report["point"]["exact"]) == (80, 1, True)
    assert report["acknowledgements"]["requests"] == 10
    assert report["stored_per_byte"] > 0.9
