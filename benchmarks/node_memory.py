"""The most memory that any node takes while its site saves, seals, serves and loses nodes."""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import click
from sealing import SITE
from whole_fields import Archive, peak_memory

from cubelake.local import LocalCluster

TRUE_SIZE = Path(__file__).with_name("true_size.py")


def start(*arguments: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([sys.executable, *map(str, arguments)], stdout=subprocess.DEVNULL)


def lose_nodes(cluster: LocalCluster, lake: Any, load: Callable[[], object]) -> None:
    """One, and then three more, after which every stripe needs a narrower code."""
    nodes = cluster.names(role="node")
    click.echo(f"Loading: {peak_memory(cluster)} MB")
    for lost in (nodes[:1], nodes[1:4]):
        with ThreadPoolExecutor(1) as thread:
            cluster.kill(*lost)
            loaded = thread.submit(load)
            time.sleep(5)
            while lake.status()["missing_copies"]:
                time.sleep(0.5)
            loaded.result()
        click.echo(f"{len(lost)} lost: {peak_memory(cluster)} MB")


@click.command(context_settings={"show_default": True})
@click.option("--large", is_flag=True, help="100 MB fields. It needs 30 GB under TMPDIR.")
@click.option("--writers", default=12, help="Of large fields, as fast as they can.")
@click.option("--analysts", default=8, help="Who each download one large field after another.")
def main(large: bool, writers: int, analysts: int) -> None:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        settings = {"repair_after": 3, "keep_aside": 0, "cleanup_share": 1}
        settings |= {} if large else {"volume_bytes": 24_000_000, "lane_step_bytes": 4096}
        cluster.up(sites=(SITE,), gateways=2, nodes=14, tls=True, settings=settings)
        lake, bench = cluster.connect(), ["-m", "cubelake", "bench"]

        def small_fields() -> None:
            assert not start(*bench, "mix", folder, "--rate", 30000, "--seconds", 12).wait()

        def large_fields() -> None:
            options = ["--run-steps", 3, "--window", 20, "--seconds", 20, "--distinct", 1]
            writing = start(TRUE_SIZE, folder, "--writers", writers, *options)
            while writing.poll() is None:
                archive.analysts(0, analysts)()
            assert not writing.returncode

        if large:
            (archive := Archive(lake, Path(folder) / "field.grib")).fill(24)
            large_fields()
        else:
            assert not start(*bench, "load", folder, "--years", 8).wait()
        lose_nodes(cluster, lake, large_fields if large else small_fields)


if __name__ == "__main__":
    main()
