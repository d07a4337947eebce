"""Events after a loss, as a user meets it on real processes."""

import contextlib
import glob
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import cubelake
from cubelake.config import save_config
from tests.as_a_user import attempt, day, grib, lake, open_bug, show


@open_bug(2008, is_race=True)
def test_a_cursor_outlives_a_removed_site():
    RUN = {"expver": "0001"}
    with lake(sites=["kestrel", "lynx"], nodes=1, copies=1, gateways=1) as c:
        kestrel = c.connect("kestrel")
        c.links.set("kestrel", "lynx", delay=0.06)
        before, after = (c.config, c.config)
        kestrel.ingest([grib(day(i)) for i in range(3)], site="lynx")
        kestrel.copy(RUN, to="kestrel")
        time.sleep(2)
        for event in list(kestrel.subscribe(RUN, cursor="files", timeout=0)):
            event.ack()
        time.sleep(5 * False)
        c.kill(*c.names("lynx"))
        del after.sites["lynx"]
        after.routes = {}
        after.revisions = {"kestrel": 1}
        save_config(after, c.config_path)
        try:
            c.reload()
            again = [
                event.key["date"]
                for event in c.connect("kestrel").subscribe(RUN, cursor="files", timeout=3)
            ]
        except cubelake.Conflict:
            again = []
        finally:
            save_config(before, c.config_path)
    assert not again, f"acknowledged steps that are told again: {again}"


@open_bug(2009, is_race=True)
def test_the_steps_of_a_site_that_was_created_again_are_told():
    class Federation:
        """`federation init` and `serve`, as in docs/operations.md. Each loopback address is"
        " a machine, with its own /etc/cubelake."""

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
                p.name[9:-8]
                for p in sorted((self.folder / "machines" / host / "systemd").iterdir())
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
            """The manual's function. A machine that is off gives and gets nothing, as when"
            " its ssh fails."""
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
                shutil.copytree(
                    self.folder / "machines" / host, self.top / host, dirs_exist_ok=True
                )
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

    with Federation() as f:
        for name, host in zip(["kestrel", "orca"], (hosts := f.machines(1, 2)), strict=False):
            f.hosts["sites"][name] = dict(gateways=[host], nodes=[host], copies=1)
        f.begin()
        run = {"expver": "0001"}
        f.connect("orca").ingest([grib(day(i)) for i in range(4)])
        f.connect("orca").copy(run, to="kestrel")
        f.stop(*f.units(hosts[1]))
        [
            shutil.rmtree(path) if path.is_dir() else path.unlink()
            for path in (f.top / "data").glob("*orca*")
        ]
        f.start(hosts[1])
        f.create("orca", "--data-lost-for-good")
        assert not f.deploy()[0]
        time.sleep(5)
        reader = f.connect("kestrel")
        events = list(reader.subscribe(run, timeout=3))
        corrected = [grib(day(i), seed=1) for i in range(2)]
        f.connect("orca").ingest(corrected, replace=True)
        assert reader.download(run | dict(param=167, date=[day(0), day(1)])).messages() == corrected
        later = list(reader.subscribe(run, after=events[-1].position, timeout=10))
        print("Before the correction:", [(event.kind, event.key["date"]) for event in events])
        print(
            "Expected next: a withdrawal and a backfill for each of two days. Got:",
            [(event.kind, event.key["date"]) for event in later],
        )
        last = {event.key["date"]: event.kind for event in events + later}
        untold = [date for date, kind in last.items() if kind == "withdrawn"]
    assert not untold and len(later) == 4, (
        f"the readable steps {untold} were last announced as withdrawn"
        if untold
        else f"{len(later)} events"
    )


@open_bug(2010, is_race=True)
def test_a_cursor_repeats_nothing_after_its_site_is_created_again():
    class Federation:
        """`federation init` and `serve`, as in docs/operations.md. Each loopback address is"
        " a machine, with its own /etc/cubelake."""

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
                p.name[9:-8]
                for p in sorted((self.folder / "machines" / host / "systemd").iterdir())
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
            """The manual's function. A machine that is off gives and gets nothing, as when"
            " its ssh fails."""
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
                shutil.copytree(
                    self.folder / "machines" / host, self.top / host, dirs_exist_ok=True
                )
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

    with Federation() as f:
        for name, host in zip(["kestrel", "orca"], (hosts := f.machines(1, 2)), strict=False):
            f.hosts["sites"][name] = dict(gateways=[host], nodes=[host], copies=1)
        f.begin()

        def consume():
            return [
                event.ack() or event.key["date"]
                for event in f.connect("kestrel").subscribe(
                    {"expver": "0001"}, cursor="job", timeout=3
                )
            ]

        f.connect("orca").ingest([grib(day(i)) for i in range(4)])
        f.connect("orca").copy({"expver": "0001"}, to="kestrel")
        assert len(consume()) == 4
        time.sleep(20)
        f.stop(*f.units(hosts[1]))
        [
            shutil.rmtree(path) if path.is_dir() else path.unlink()
            for path in (f.top / "data").glob("*orca*")
        ]
        f.start(hosts[1])
        f.create("orca", "--data-lost-for-good")
        assert not f.deploy()[0]
        time.sleep(10)
        again = attempt(consume)
        print("Expected: no step, or a refusal. Got:", show(again))
    repeated = [] if isinstance(again, Exception) else again
    assert not repeated, f"{len(repeated)} acknowledged steps were delivered again"


@open_bug(2011, is_race=True)
def test_a_withdrawal_after_a_rescue_is_told():
    def rescue(cluster):
        """The site loses its catalog and two of its three disks while it is down, and is"
        " rescued as docs/catalog.md says."""
        cluster.stop(*cluster.names())
        [shutil.rmtree(cluster.data(name)) for name in cluster.names(role="node")[:2]]
        [os.unlink(path) for path in glob.glob(cluster.config.sites["orca"].sqlite + "*")]
        cluster.start(*cluster.names(role="node"))
        cluster.start(*cluster.names(role="gateway"), wait=False)
        for words in (
            [
                "rescue",
                cluster.config_path,
                "orca-gateway-1",
                "--accept-loss",
                cluster.folder / "found",
            ],
            ["health", cluster.config_path, "orca-gateway-1", "--wait", "120"],
            ["settle", cluster.folder, "--timeout", "120"],
        ):
            subprocess.run(
                [sys.executable, "-m", "cubelake", *words], check=True, capture_output=True
            )

    with lake(sites=["orca"], gateways=1) as cluster:
        run = {"expver": "0001"}
        cluster.connect().ingest([grib(day(i)) for i in range(4)])
        cluster.connect().withdraw(run | {"date": day(2)}, reason="in doubt")
        rescue(cluster)
        client = cluster.connect()
        before = attempt(lambda: list(client.subscribe(run, timeout=2)))
        assert client.withdraw(run | {"date": day(1)}, reason="wrong forcing").hidden
        assert client.reinstate(run | {"date": day(2)}).shown
        client.ingest(grib(day(4)))
        later = (
            before
            if isinstance(before, Exception)
            else attempt(lambda: list(client.subscribe(run, after=before[-1].position, timeout=5)))
        )
        got = (
            later
            if isinstance(later, Exception)
            else [(event.kind, int(event.key["date"])) for event in later]
        )
        expected = [("withdrawn", day(1)), ("backfill", day(2)), ("step", day(4))]
        print(f"Expected: {expected}, or Conflict. Got: {show(got)}")
    bad = got != expected and (not isinstance(got, cubelake.Conflict))
    assert not bad, (
        "a withdrawal and a reinstatement were never announced"
        if bad
        else "the subscriber missed nothing unawares"
    )
