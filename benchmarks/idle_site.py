"""What an idle site of many disks costs its gateways: cores, stalls, descriptors and their start.

A release whose nodes have one disk each gets a node for each disk. Those of one machine then share
a process, which saves memory and changes nothing for a gateway.
"""

import asyncio
import contextlib
import functools
import json
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import click
import psutil

from cubelake import config as configs
from cubelake.errors import CubelakeError
from cubelake.local import LocalCluster
from cubelake.local.control import call_gateway
from cubelake.local.ports import is_listening
from cubelake.runtime import Runtime

SITE = "orca"
TICK = 0.001


@click.group(invoke_without_command=True)
@click.option("--folder", type=click.Path(path_type=Path), default="idle-lake", show_default=True)
@click.option("--machines", default=84, show_default=True)
@click.option("--disks", default=12, show_default=True, help="Of each machine.")
@click.option("--together", default=1, show_default=True, help="Machines in one process.")
@click.option("--seconds", default=20.0, show_default=True, help="Of each measurement.")
@click.pass_context
def main(
    context: click.Context, folder: Path, machines: int, disks: int, together: int, seconds: float
) -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if context.invoked_subcommand:
        return
    folder.mkdir()
    cluster, started = LocalCluster(folder), list[psutil.Popen]()
    try:
        by_machine = configure(cluster, machines, disks)
        for at in range(0, machines, together):
            names = [name for own in by_machine[at : at + together] for name in own]
            started.append(start(cluster, "nodes", *names))
        cluster.start(*cluster.names(role="catalog"))
        while not all(is_listening(node.port) for node in cluster.config.sites[SITE].nodes):
            time.sleep(1)
        measure(cluster, started, seconds)
    finally:
        for process in started:
            if process.poll() is None:
                process.kill()
        psutil.wait_procs(started)
        cluster.down()
        shutil.rmtree(folder)


def configure(cluster: LocalCluster, machines: int, disks: int) -> list[list[str]]:
    """Returns the names of each machine's nodes."""
    each = 1 if hasattr(configs, "DiskConfig") else disks
    shape = {"nodes": machines * each} | ({"disks": disks} if each == 1 else {})
    config = cluster.configure(sites=[SITE], tls=True, catalog="etcd", **shape).config
    nodes = config.sites[SITE].nodes
    for at, node in enumerate(nodes):
        node.capacity = 1 << 30  # or its free space would move with whatever else is written
        node.domain = f"machine-{at // each}"
    configs.save_config(config, cluster.config_path)
    return [[node.name for node in nodes[at : at + each]] for at in range(0, len(nodes), each)]


def start(cluster: LocalCluster, role: str, *names: str) -> psutil.Popen:
    with (cluster.folder / f"{names[0]}.log").open("w") as log:
        command = [sys.executable, __file__, role, str(cluster.config_path), *names]
        return psutil.Popen(command, stdout=subprocess.PIPE, stderr=log)


def measure(cluster: LocalCluster, started: list[psutil.Popen], seconds: float) -> None:
    config, nodes = cluster.config, list(started)
    for section in config.sites[SITE].gateways:
        Path(section.data).mkdir(parents=True, exist_ok=True)
        if is_first := started == nodes:
            with contextlib.suppress(ImportError):  # An earlier release creates a site unasked.
                from cubelake.catalog.log.creating import CreationOrder

                CreationOrder(config, section.name).give()
        began = time.monotonic()
        started.append(start(cluster, "gateway", section.name))
        await_answer(cluster, section, "/v1/health")
        what = "A new site" if is_first else "A gateway"
        print(f"{what} starts in {time.monotonic() - began:.1f} s")
        while not is_settled(await_answer(cluster, section, "/v1/status")):
            time.sleep(2)
    time.sleep(10)
    before = list(map(cpu_seconds, started))
    time.sleep(seconds)
    cores = [(cpu_seconds(one) - had) / seconds for one, had in zip(started, before, strict=True)]
    print(f"All nodes: {sum(cores[:-2]):.2f} cores")
    for role, process, own in zip(("janitor", "other"), started[-2:], cores[-2:], strict=True):
        process.send_signal(signal.SIGUSR1)
        time.sleep(seconds)
        process.send_signal(signal.SIGUSR2)
        worked, late = json.loads(process.stdout.readline())
        print(
            f"The {role}: {own:.3f} cores, {process.num_fds()} descriptors, longest stall"
            f" {worked * 1e3:.1f} ms of work and {late * 1e3:.1f} ms by the clock"
        )


def await_answer(cluster: LocalCluster, gateway: configs.GatewayConfig, path: str) -> Any:
    config = cluster.config
    while True:
        try:
            return call_gateway(config, gateway, "GET", path, token=cluster.token)
        except CubelakeError:
            time.sleep(0.2)


def is_settled(status: dict[str, Any]) -> bool:
    return all(disk["up"] for disk in status["nodes"]) and not status["repairs_waiting"]


def cpu_seconds(process: psutil.Process) -> float:
    return float(sum(process.cpu_times()[:2]))


@main.command(hidden=True)
@click.argument("config", type=click.Path(path_type=Path))
@click.argument("names", nargs=-1)
def nodes(config: Path, names: tuple[str, ...]) -> None:
    from cubelake.node import journal, server

    vars(journal)["BALLAST_BYTES"] = 4096  # or 1,000 disks would take 8 GB
    vars(server)["load_config"] = functools.cache(configs.load_config)

    async def serve() -> None:
        await asyncio.gather(*(server.serve(config, name) for name in names))

    Runtime().run(serve())


@main.command(hidden=True)
@click.argument("config", type=click.Path(path_type=Path))
@click.argument("name")
def gateway(config: Path, name: str) -> None:
    """Between two signals, a timer of 1 ms finds the longest that the loop keeps anyone waiting."""
    from cubelake.frontends.attach import attach_frontends
    from cubelake.gateway import server

    longest = [0.0, 0.0]

    def tick(worked: float, then: float) -> None:
        now = time.thread_time(), time.monotonic()
        longest[:] = max(longest[0], now[0] - worked), max(longest[1], now[1] - then - TICK)
        asyncio.get_running_loop().call_later(TICK, tick, *now)

    async def serve() -> None:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGUSR1, lambda: tick(time.thread_time(), time.monotonic()))
        loop.add_signal_handler(signal.SIGUSR2, lambda: print(json.dumps(longest), flush=True))
        await server.serve(config, name, attach_frontends)

    Runtime().run(serve())


if __name__ == "__main__":
    main()
