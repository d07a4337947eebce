"""Starts a machine's servers where there is no systemd."""

import subprocess
import sys
from pathlib import Path

import click

from cubelake.config import load_config


@click.command()
@click.argument("config", type=Path)
@click.argument("host")
@click.option("--logs", type=Path, default=Path(), help="A folder, with a file for each server.")
def serve(config: Path, host: str, logs: Path) -> None:
    """Start all that CONFIG puts on HOST, and leave it running. Print each process's id."""
    for process in load_config(config).processes():
        if process.host != host:
            continue
        for disk in getattr(process, "disks", []):
            Path(disk.data).mkdir(parents=True, exist_ok=True)
        command = [sys.executable, "-m", "cubelake", "serve", config, process.name]
        with (logs / f"{process.name}.log").open("ab") as log:
            server = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        click.echo(server.pid)
