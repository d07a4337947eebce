import os
import signal
import subprocess
import sys
import time

import msgspec
import psutil
import pytest

from cubelake.local import processes
from cubelake.local.processes import ProcessRecord, ProcessTable

SLEEP = "import signal; print('ready'); signal.pause()"
SLEEPING_CHILD = f'import subprocess, sys; subprocess.Popen([sys.executable, "-c", "{SLEEP}"])'


@pytest.fixture
def table(tmp_path):
    table = ProcessTable(tmp_path)
    yield table
    table.end(table.names(), signal.SIGKILL)


def start(table, *statements, sleepers=1):
    table.spawn("one", ["timeit", *statements, SLEEP])
    while table.log_tail("one").count("ready") < sleepers:
        assert table.find("one"), table.log_tail("one")
        time.sleep(0.02)


def is_gone(process):
    return not processes._is_alive(process)


def test_a_later_command_finds_and_ends_a_paused_process(table, tmp_path):
    start(table)
    process = table.find("one")
    table.send("one", signal.SIGSTOP)
    ProcessTable(tmp_path).end(["one"])
    assert is_gone(process) and table.find("one") is None


def test_a_process_that_ignores_sigterm_is_killed(table, monkeypatch):
    monkeypatch.setattr(processes, "GRACE", 0.1)
    start(table, "import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN)")
    table.end(["one"])
    assert table.find("one") is None


def test_children_of_a_killed_process_are_still_ended(table):
    start(table, SLEEPING_CHILD, sleepers=2)
    parent, child = table.family("one")
    os.kill(parent.pid, signal.SIGKILL)
    while table.find("one"):
        time.sleep(0.02)
    assert not is_gone(child)
    table.end(["one"])
    assert is_gone(child)


@pytest.mark.parametrize("differs", ["started", "arguments"])
def test_a_reused_pid_is_left_alone(table, tmp_path, differs):
    command = [sys.executable, "-m", "timeit", SLEEP]
    with subprocess.Popen(
        command,
        stdout=subprocess.PIPE,
        env=os.environ | {"PYTHONUNBUFFERED": "1"},
        start_new_session=True,
    ) as stranger:
        try:
            stranger.stdout.readline()
            record = ProcessRecord(
                stranger.pid, processes._started(psutil.Process(stranger.pid)), command[2:], 0
            )
            setattr(record, differs, {"started": record.started - 60, "arguments": ["x"]}[differs])
            (tmp_path / "run").mkdir()
            (tmp_path / "run" / "one.pid").write_bytes(msgspec.json.encode(record))
            assert table.find("one") is None
            table.end(["one"], signal.SIGKILL)
            assert stranger.poll() is None
        finally:
            stranger.kill()
