"""The messages with appends that one step sends to a site's nodes."""

import os
import tempfile
from pathlib import Path

import click
import psutil

from benchmarks.write_path.rig import Run, site
from cubelake.bench.load import true_size_settings
from cubelake.grib.synthetic.fields import PARAMS

# The servers load this at their start. It adds a byte to a file for each such message.
HOOK = """
from pathlib import Path
from cubelake.transport.server import Answering

def on_message(self, kind, call_id, head, body, plain=Answering.on_message):
    if b"Append" in bytes(head):
        with Path(__file__).with_name("count").open("ab") as count:
            count.write(b".")
    plain(self, kind, call_id, head, body)

Answering.on_message = on_message
"""


@click.command()
@click.option("--nodes", default=3)
@click.option("--disks", type=int, help="Of each node.")
@click.option("--steps", default=300)
def calls(nodes: int, disks: int | None, steps: int) -> None:
    """Steps of eight fields of 100 kB, which are placed as if they had 100 MB."""
    runs = [Run(64, param) for param in list(PARAMS)[:8]]
    settings = true_size_settings(runs[0].cells) | {"sealing": False}
    shape = {"nodes": nodes, "tls": True} | ({"disks": disks} if disks else {})
    with tempfile.TemporaryDirectory() as hooks:
        Path(hooks, "sitecustomize.py").write_text(HOOK)
        os.environ["PYTHONPATH"] = os.pathsep.join([hooks, os.environ.get("PYTHONPATH", hooks)])
        with site(settings=settings, **shape) as (cluster, lake):
            processes = [psutil.Process(cluster.pid(name)) for name in cluster.names()]

            def write(days: range) -> tuple[int, float]:
                for day in days:
                    with lake.step() as step:
                        for run in runs:
                            step.put(run.field(day))
                cpu = sum(sum(process.cpu_times()[:2]) for process in processes)
                return Path(hooks, "count").stat().st_size, cpu

            before, after = write(range(10)), write(range(10, 10 + steps))
            for run in runs:
                run.check(lake, range(10 + steps))
    count, cpu = ((last - first) / steps for first, last in zip(before, after, strict=True))
    click.echo(f"A step makes {count:.1f} calls that append, and takes {1e3 * cpu:.1f} ms of CPU")
