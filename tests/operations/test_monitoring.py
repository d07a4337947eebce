"""The alert rules and the dashboard, on a real Prometheus that scrapes a local cluster."""

import json
import re
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests
import yaml

from cubelake.cli.operating import status
from cubelake.local.ports import reserve_port
from tests.lake import Simulation, eventually

ROOT = Path(__file__).parents[2]
(GROUP,) = yaml.safe_load((ROOT / "monitoring/alerts.yml").read_text())["groups"]
DASHBOARD = json.loads((ROOT / "monitoring/dashboard.json").read_text())


@pytest.fixture(scope="module")
def watched(make_module_cluster, tmp_path_factory):
    """A cluster, and a way to ask its Prometheus. Alerts fire at once, to spare the wait."""
    cluster = make_module_cluster(gateways=2, nodes=4, catalog="etcd", tls=True)
    lake, folder, port = cluster.connect(), tmp_path_factory.mktemp("prometheus"), reserve_port()
    rules = [rule | {"for": "0s"} for rule in GROUP["rules"]]
    (folder / "alerts.yml").write_text(yaml.safe_dump({"groups": [GROUP | {"rules": rules}]}))
    job = {
        "job_name": "cubelake",
        "scheme": "https",
        "tls_config": {"ca_file": str(cluster.folder / "tls" / "ca.pem")},
        "authorization": {"credentials": lake.issue_token("prometheus", "read")["token"]},
        "static_configs": [{"targets": [urlsplit(url).netloc for url in lake.sites["kestrel"]]}],
    }
    intervals = {"scrape_interval": "2s", "evaluation_interval": "1s"}
    config = {"global": intervals, "rule_files": ["alerts.yml"], "scrape_configs": [job]}
    (folder / "prometheus.yml").write_text(yaml.safe_dump(config))

    def ask(query):
        try:
            answer = requests.get(f"http://127.0.0.1:{port}/api/v1/query", {"query": query})
        except requests.ConnectionError:
            return []
        assert answer.status_code in (200, 503), answer.text
        return answer.json()["data"]["result"] if answer.ok else []

    command = ["prometheus", f"--web.listen-address=127.0.0.1:{port}"]
    with (
        (folder / "log").open("w") as log,
        subprocess.Popen(command, cwd=folder, stderr=log) as own,
    ):
        try:
            eventually(lambda: len(ask("up == 1")) == 2)
            yield cluster, lake, ask
        finally:
            own.terminate()


def test_each_word_in_capitals_has_an_alert_that_links_to_a_section_of_the_manual():
    texts = re.findall(
        r"""["'(]([A-Z]{4,}(?: [A-Z]+)*|NOT [A-Z]+)[:"')]""", Path(status.__file__).read_text()
    )
    covered = {rule["annotations"].get("status") for rule in GROUP["rules"]}
    # A paused process, which only a local cluster can tell, is silent to Prometheus.
    assert set(texts) - {"PAUSED"} == covered - {None}
    for rule in GROUP["rules"]:
        page, _, section = rule["annotations"]["runbook"].partition("#")
        titles = re.findall(r"(?m)^#+ (.*)", (ROOT / page).read_text())
        assert section in [title.lower().replace(" ", "-") for title in titles]


def test_every_query_of_the_dashboard_and_every_metric_of_an_alert_has_data(watched):
    _, lake, ask = watched
    run, days = Simulation(), range(3)
    lake.ingest(run.steps(days))
    queries = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]
    metrics = re.findall(r"cubelake_\w+", " ".join(rule["expr"] for rule in GROUP["rules"]))

    def has_data(query):
        run.check_readable(lake, days)
        return any(found["value"][1] != "NaN" for found in ask(query))

    # A site that will never be full has no such date.
    for query in sorted({*queries, *metrics} - {"cubelake_full_at_seconds"}):
        eventually(lambda query=query: has_data(query))


def test_a_killed_node_raises_just_its_own_alert_until_it_is_back(watched):
    cluster, _, ask = watched

    def firing():
        found = (one["metric"] for one in ask('ALERTS{alertstate="firing"}'))
        return [(one["alertname"], one.get("node")) for one in found]

    eventually(lambda: not firing())
    cluster.kill("kestrel-node-2")
    eventually(lambda: firing() == [("CubelakeNodeSilent", "kestrel-node-2")])
    cluster.start("kestrel-node-2")
    eventually(lambda: not firing())
