"""up, down, status, link and drain, run as a user would."""

import json
import os
import signal
import subprocess
import sys
import time

import pytest
import requests

from cubelake.local import LocalCluster
from tests.lake import Simulation


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "my [bold]lake") as cluster:
        yield cluster


@pytest.fixture
def status(cluster, run_cli):
    return lambda: json.loads(run_cli("status", cluster, "--json").stdout)


def test_a_detached_cluster_from_up_to_down(cluster, run_cli, status):
    shape = ["--sites", "a,b", "--gateways", 1, "--nodes", 2, "--copies", 1]
    started = run_cli("up", cluster, *shape, "--delay", "10ms", "--rate", "1G", "--detach")
    report = status()
    site = report["sites"]["a"]
    assert site["url"] in started.stdout and cluster.token not in started.stdout
    assert [p["role"] for p in site["processes"]] == ["gateway", "node", "node"]
    assert all(p["alive"] and os.path.isdir(p["data"]) for p in site["processes"])
    (link,) = report["link_processes"]
    assert (link["sites"], link["delay"], link["rate"]) == (["a", "b"], 0.01, 1e9)
    by_url = run_cli("status", site["url"], "--json", "--token", cluster.token)
    assert set(json.loads(by_url.stdout)["sites"]) == {"a", "b"}

    os.kill(site["processes"][1]["pid"], signal.SIGKILL)
    while status()["sites"]["a"]["processes"][1]["alive"]:
        time.sleep(0.05)
    assert "STOPPED" in run_cli("status", cluster).stdout
    run_cli("up", cluster, "--detach")
    again = status()["sites"]["a"]["processes"]
    same = [now["pid"] == was["pid"] for now, was in zip(again, site["processes"], strict=True)]
    assert same == [True, False, True]

    assert "draining" in run_cli("drain", cluster, "b-node-2").stdout
    assert "back in service" in run_cli("drain", cluster, "b-node-2", "--undo").stdout
    cut = run_cli("link", cluster, "b", "a", "--cut", "--one-way", "--loss", "0.1%").stdout
    assert "CUT one way, from b; 10 ms round trip, 0.1% loss, 1,000 Mbit/s" in cut
    assert "CUT" not in run_cli("link", cluster, "a", "b", "--heal").stdout

    run_cli("down", cluster)
    report = status()
    everything = [p for site in report["sites"].values() for p in site["processes"]]
    assert not any(p["alive"] for p in everything + report["link_processes"])
    assert "is not running" in run_cli("ls", cluster, check=False).stderr


def test_with_tls_a_url_needs_the_authority(cluster, run_cli):
    run_cli("up", cluster, "--sites", "a", "--gateways", 1, "--nodes", 1, "--tls", "--detach")
    ls = ["ls", cluster.url(), "--token", cluster.token]
    assert "certificate" in run_cli(*ls, check=False).stderr
    assert "No simulations" in run_cli(*ls, "--ca", cluster.folder / "tls" / "ca.pem").stdout


def test_etcd_members_are_listed_with_both_pids(cluster, run_cli, status):
    run_cli("up", cluster, "--sites", "a", "--gateways", 1, "--catalog", "etcd", "--detach")
    members = [p for p in status()["sites"]["a"]["processes"] if p["role"] == "catalog"]
    assert len({p[name] for p in members for name in ("pid", "etcd_pid")} - {None}) == 6


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_in_the_foreground_an_interrupt_stops_everything(cluster, number):
    shape = ["--sites", "a", "--gateways", "1", "--nodes", "1"]
    command = [sys.executable, "-m", "cubelake", "up", cluster.folder, *shape]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        assert any("Ctrl-C" in line for line in up.stdout)
        running = [cluster.pid(name) for name in cluster.names()]
        up.send_signal(number)
    assert all(running) and up.returncode == 0
    assert not any(cluster.pid(name) for name in cluster.names())


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["down"], "holds no cluster"),
        (["status"], "holds no cluster"),
        (["up", "--delay", "60"], "not like 60ms"),
        (["up", "--loss", "90%"], "loss must be"),
        (["up", "--setting", "silence"], "not NAME=VALUE"),
        (["link", "a", "b"], "give --delay"),
        (["link", "a", "b", "--cut", "--heal"], "not both"),
    ],
)
def test_a_mistake_is_named_and_starts_nothing(cluster, run_cli, arguments, cause):
    done = run_cli(arguments[0], cluster, *arguments[1:], check=False)
    assert done.returncode != 0 and cause in done.stderr
    assert not cluster.config_path.exists()


def test_flash_disks_take_the_steps_and_are_counted_apart(cluster, run_cli, status):
    shape = ["--sites", "orca", "--gateways", 1, "--flash-disks", 1]
    assert "disks: 6 (3 flash)" in run_cli("up", cluster, *shape, "--detach").stdout
    lake = cluster.connect()
    lake.ingest(Simulation().steps([0]))
    disks = status()["sites"]["orca"]["nodes"]
    assert [(one["flash"], one["volumes"] > 0) for one in disks] == [
        (False, False),
        (True, True),
    ] * 3
    assert "\n  flash:   " in run_cli("status", cluster).stdout
    authorized = {"Authorization": f"Bearer {cluster.token}"}
    metrics = requests.get(f"{cluster.url('orca')}/metrics", headers=authorized).text
    assert all(
        f'cubelake_tier_free_bytes{{tier="{name}"}}' in metrics for name in ("main", "flash")
    )
