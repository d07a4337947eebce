"""The alert rules and the dashboard, on a real Prometheus that scrapes a local cluster."""

import ast
import contextlib
import inspect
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


@contextlib.contextmanager
def prometheus_of(cluster, folder, rules=GROUP["rules"]):
    """A way to ask one that scrapes Kestrel. Alerts fire at once, to spare the wait."""
    lake, port = cluster.connect(), reserve_port()
    rules = [rule | {"for": "0s"} for rule in rules]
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
            eventually(lambda: len(ask("up == 1")) == len(lake.sites["kestrel"]))
            yield ask
        finally:
            own.terminate()


@pytest.fixture(scope="module")
def watched(make_module_cluster, tmp_path_factory):
    cluster = make_module_cluster(gateways=2, nodes=4, disks=2, catalog="etcd", tls=True)
    with prometheus_of(cluster, tmp_path_factory.mktemp("prometheus")) as ask:
        yield cluster, cluster.connect(), ask


def capitals_in(source):
    """In the texts that it prints, which do not include its docstrings."""
    nodes = list(ast.walk(ast.parse(inspect.getsource(source))))
    docstrings = {node.value for node in nodes if isinstance(node, ast.Expr)}
    texts = [n.value for n in nodes if isinstance(n, ast.Constant) and n not in docstrings]
    return set(re.findall(r"\b[A-Z]{3,}(?: [A-Z]{3,})*\b", "\n".join(map(str, texts))))


def test_each_word_in_capitals_has_an_alert_that_links_to_a_section_of_the_manual():
    shown = (capitals_in(status) | capitals_in(status.describe_link)) - {"GRIB"}
    listed = [rule["annotations"].get("status", "") for rule in GROUP["rules"]]
    assert shown == {word for words in listed for word in words.split(", ") if word}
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


def firing(ask):
    """Each alert's name, with its node if it has one."""
    found = (one["metric"] for one in ask('ALERTS{alertstate="firing"}'))
    return {(one["alertname"].removeprefix("Cubelake"), one.get("node")) for one in found}


@pytest.mark.parametrize(
    ("process", "alerts"),
    [
        ("node-2", {("NodeSilent", "kestrel-node-2")}),
        ("gateway-2", {("GatewayUnreachable", None), ("LinkDown", None)}),
        ("catalog-3", {("CatalogMemberNotReady", None)}),
    ],
)
def test_a_killed_process_raises_just_its_own_alerts_until_it_is_back(watched, process, alerts):
    cluster, _, ask = watched
    eventually(lambda: not firing(ask))
    cluster.kill(f"kestrel-{process}")
    eventually(lambda: firing(ask) == alerts)
    cluster.start(f"kestrel-{process}")
    eventually(lambda: not firing(ask))


def test_one_silent_disk_raises_an_alert_that_names_it(watched, tmp_path):
    cluster, _, ask = watched
    folder = cluster.data(name := "kestrel-node-3-disk-2")
    folder.rename(tmp_path / name)
    eventually(lambda: firing(ask) == {("DiskSilent", "kestrel-node-3")})
    assert ask(f'ALERTS{{disk="{name}"}}')
    (tmp_path / name).rename(folder)
    eventually(lambda: not firing(ask))


def test_a_catalog_without_a_majority_raises_its_alert(watched):
    cluster, _, ask = watched
    cluster.kill(*cluster.names(role="catalog")[:2])
    eventually(lambda: ("CatalogUnavailable", None) in firing(ask))


def test_a_mirror_whose_source_is_down_raises_its_alert_until_it_catches_up(make_cluster, tmp_path):
    """The alert has the limit of `status`, which is cut to 5 s here."""
    (rule,) = (one for one in GROUP["rules"] if one["alert"] == "CubelakeMirrorBehind")
    metric, limit = rule["expr"].split(" > ")
    assert float(limit) == status.LONG_LAG
    cluster = make_cluster(sites=("kestrel", "orca"), nodes=1, copies=1, tls=True)
    lake = cluster.connect("kestrel")
    lake.ingest(Simulation().steps(range(2)), "orca")
    lake.mirror({"expver": "0001"}, "kestrel", expires="1y")
    eventually(lambda: any(one.simulations for one in lake.mirrors()))
    with prometheus_of(cluster, tmp_path, [rule | {"expr": f"{metric} > 5"}]) as ask:
        eventually(lambda: ask(metric) and not firing(ask))
        cluster.kill(*cluster.names("orca"))
        eventually(lambda: firing(ask) == {("MirrorBehind", None)}, timeout=60)
        cluster.start(*cluster.names("orca"))
        eventually(lambda: ask(metric) and not firing(ask), timeout=60)
