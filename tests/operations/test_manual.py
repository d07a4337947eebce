"""The operator's pages, followed as written, with loopback addresses for their machines."""

import contextlib
import getpass
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

import cubelake
from cubelake.config import Settings
from tests.lake import BOX, Simulation

HERE = Path(__file__).parent
PAGES = "operations.md", "disks.md", "catalog.md", "configuration.md"
MANUAL = "".join((HERE.parents[1] / "docs" / page).read_text() for page in PAGES)
RUN = Simulation()


class Operator:
    """One shell, in a process group that holds all that it starts."""

    def __init__(self, folder):
        self.folder, self.units = folder, folder / "units"
        self.units.mkdir()
        (folder / "bin").mkdir()
        (command := folder / "bin" / "cubelake").write_text(
            f'#!/bin/sh\nexec {sys.executable} -m cubelake "$@"\n'
        )
        command.chmod(0o755)
        self.hosts = self.local(
            "config: /etc/cubelake\ndata: /var/lib/cubelake\n"
            f"command: {command}\nuser: {getpass.getuser()}\nsettings: {{threads: 2}}\n"
        )
        self.shell = subprocess.Popen(
            ["bash", "-e"],
            cwd=folder,
            env=os.environ | {"UNITS": self.units, "PATH": f"{folder}/bin:{os.environ['PATH']}"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        self.run((HERE / "machines.sh").read_text())

    def local(self, text):
        subnet = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}"
        text = re.sub(
            r"([ko])(\d)\.example\.org", lambda m: f"{subnet}.{ord(m[1]) + 20 * int(m[2])}", text
        )
        for there, here in {
            "/etc/cubelake": self.folder / "etc",
            "/var/lib/cubelake": self.folder / "data",
            "/etc/systemd/system": self.units,
            "chown -R cubelake": f"chown -R {getpass.getuser()}",
        }.items():
            text = text.replace(there, str(here))
        return text

    def blocks(self, title, language="sh"):
        section = MANUAL.split(f"\n## {title}\n")[1].split("\n## ")[0]
        return re.findall(rf"```{language}\n(.*?)```", section, re.S)

    def edit(self, old, new):
        assert self.hosts.count(self.local(old)) == 1
        self.hosts = self.hosts.replace(self.local(old), self.local(new))

    def run(self, *blocks):
        (self.folder / "hosts.yaml").write_text(self.hosts)
        self.shell.stdin.write(f"{{\n{self.local(''.join(blocks))}\n}} < /dev/null; echo DONE\n")
        self.shell.stdin.flush()
        output = ""
        while (line := self.shell.stdout.readline()) != "DONE\n":
            assert line, output
            output += line
        assert "Error" not in output, output
        return output


@pytest.fixture
def operator(tmp_path):
    operator = Operator(tmp_path)
    yield operator
    with contextlib.suppress(ProcessLookupError):
        os.killpg(operator.shell.pid, signal.SIGKILL)
    operator.shell.communicate()
    shutil.rmtree(tmp_path / "data", ignore_errors=True)


def test_every_setting_is_described():
    described = re.findall(r"^\| `(\w+)`", MANUAL.split("\n## Settings\n")[1], re.M)
    assert sorted(described) == sorted(Settings.__struct_fields__)


@pytest.mark.timeout(1200)
def test_the_manual(operator):
    folder, blocks, days = operator.folder / "federation", operator.blocks, []

    def write_and_read(site="kestrel"):
        token = (operator.folder / "model.token").read_text()
        with cubelake.connect(folder, site, token) as lake:
            lake.ingest(RUN.steps([len(days)]), site="kestrel")
            days.append(len(days))
            RUN.check_readable(lake, days)

    def follow(*commands):
        output = operator.run(*commands)
        write_and_read()
        return output

    operator.hosts += operator.local(*blocks("Deploying", "yaml"))
    assert "copies:  0 missing" in follow(*blocks("Deploying"))
    if shutil.which("systemd-analyze"):
        units = map(str, operator.units.glob("*.service"))
        verified = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True)
        assert (verified.returncode, b"cubelake" in verified.stderr) == (0, False), verified.stderr

    nodes = "nodes: [k1.example.org, k2.example.org, "
    operator.edit(f"{nodes}k3.example.org", f"{nodes}k3.example.org, k4.example.org")
    follow(*blocks("Adding a node or a gateway"))
    drain, remove = blocks("Removing a node")
    follow(drain)
    operator.edit(f"{nodes}k3.example.org, ", nodes)
    follow(remove)

    new_disk, new_machine = blocks("Replacing a node")
    follow(new_disk)
    operator.run("systemctl stop cubelake-kestrel-node-k4.example.org.service")
    operator.edit("k4.example.org", "k5.example.org")
    follow(new_machine)
    folders = "/var/lib/cubelake/kestrel-node-k5.example.org, /var/lib/cubelake/second"
    operator.edit("k5.example.org", f"{{host: k5.example.org, disks: [{folders}]}}")
    follow("mkdir /var/lib/cubelake/second\n", *blocks("A machine with several disks"))

    follow(*blocks("Replacing a catalog member"))
    follow(*blocks("Losing the whole catalog"))
    operator.edit("k3.example.org", "k5.example.org")
    follow(*blocks("Moving the catalog"))
    operator.hosts += operator.local(*blocks("Adding a site", "yaml"))
    follow(*blocks("Adding a site"))
    write_and_read("orca")

    restart = threading.Thread(
        target=lambda: said.append(operator.run(*blocks("A rolling restart")))
    )
    said = []
    restart.start()
    with cubelake.connect(folder, "kestrel") as lake:
        while restart.is_alive():  # Orca's only gateway restarts too, so it is not asked.
            RUN.check(lake.extract(RUN.request(days, site="kestrel", feature=BOX)), days)
            restart.join(0.2)
    assert said[0].count("Settled.") == 6

    assert "Settled." in operator.run(*blocks("Upgrading"))
    write_and_read("orca")

    # As docs/security.md has it, for a new secret and a new authority.
    operator.run(
        "for host in $(machines); do ssh root@$host systemctl stop $(units $host); done\n"
        "rm -r federation/secret federation/tls /var/lib/cubelake/*-catalog-*\n"
        "deploy\n"
    )
    with pytest.raises(cubelake.errors.Unauthorized):
        write_and_read()
    for name in ("k1", "k2"):  # The newest node alone now serves every step.
        operator.run(f"systemctl stop cubelake-kestrel-node-{name}.example.org.service")
    with cubelake.connect(folder) as lake:
        RUN.check_readable(lake, days)
