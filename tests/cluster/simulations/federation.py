"""A lake made with `federation init` and `serve`, as in docs/operations.md."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import cubelake


class Federation:
    """Each loopback address is a machine, with its own folder of config."""

    def __init__(self, **settings):
        self.top, self.running, self.off = (Path(tempfile.mkdtemp()), {}, set())
        self.folder, self.net = (
            self.top / "federation",
            f"127.{random.randrange(2, 250)}.{random.randrange(250)}.",
        )
        self.hosts = dict(
            sites={},
            config="/proc/self/cwd",
            data=f"{self.top}/data",
            first_port=27400,
            settings=settings,
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(*self.running, how=signal.SIGKILL)
        shutil.rmtree(self.top, ignore_errors=True)

    def cli(self, *words, on=""):
        done = subprocess.run(
            [sys.executable, "-m", "cubelake", *map(str, words)],
            capture_output=True,
            text=True,
            cwd=self.top / on,
        )
        return (done.returncode, (done.stdout + done.stderr).strip())

    def machines(self, *numbers):
        return [f"{self.net}{n}" for n in numbers]

    def units(self, host):
        return [
            p.name[9:-8] for p in sorted((self.folder / "machines" / host / "systemd").iterdir())
        ]

    def start(self, host):
        for name in set(self.units(host)) - set(self.running):
            command = [
                sys.executable,
                "-m",
                "cubelake",
                "serve",
                self.top / host / "lake.yaml",
                name,
            ]
            with open(self.top / f"{name}.log", "ab") as log:
                self.running[name] = subprocess.Popen(
                    command, stdout=log, stderr=log, start_new_session=True, cwd=self.top / host
                )

    def stop(self, *names, how=signal.SIGTERM):
        processes = [self.running.pop(name) for name in names]
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, how)
        [process.wait() for process in processes]

    def start_units(self):
        """As in the manual. A machine that is off gives and gets nothing."""
        for host in (secret.parent.name for secret in self.folder.glob("machines/*/secret")):
            (self.folder / "installed").mkdir(exist_ok=True)
            (self.folder / "installed" / f"{host}.yaml").write_text(
                "" if host in self.off else (self.top / host / "lake.yaml").read_text()
            )
        (self.top / "hosts.yaml").write_text(json.dumps(self.hosts))
        code, text = self.cli("federation", "init", "hosts.yaml", self.folder)
        if code:
            return print("federation init:", text) or []
        hosts = [p.name for p in (self.folder / "machines").iterdir() if p.name not in self.off]
        [
            shutil.copytree(self.folder / "machines" / host, self.top / host, dirs_exist_ok=True)
            for host in hosts
        ]
        [self.start(host) for host in hosts]
        return hosts

    def create(self, site, *flags):
        host = self.hosts["sites"][site]["gateways"][0]
        code, text = self.cli(
            "site", "create", "lake.yaml", f"{site}-gateway-{host}", *flags, on=host
        )
        assert not code, text

    def await_health(self, host, wait=120):
        for name in self.units(host):
            code, text = self.cli("health", "lake.yaml", name, "--wait", wait, on=host)
            if code:
                return print("await_health:", text)

    def deploy(self, wait=120):
        [self.await_health(host, wait) for host in self.start_units()]
        return self.cli("reload", self.folder)

    def begin(self):
        self.start_units()
        [self.create(site) for site in self.hosts["sites"]]
        assert not (done := self.deploy())[0], done

    def connect(self, site=None, *, host=None, token=None):
        options = dict(
            timeouts=cubelake.Timeouts(retry=5),
            token=token or (self.folder / "token").read_text().strip(),
        )
        if host:
            return cubelake.connect(
                f"https://{host}:27400", ca=str(self.folder / "tls" / "ca.pem"), **options
            )
        return cubelake.connect(str(self.folder), site=site, **options)
