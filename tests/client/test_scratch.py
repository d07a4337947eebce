"""Memory limits as Slurm, systemd and containers set them, and where an answer then goes."""

import os
import resource
import subprocess
import sys

import psutil
import pytest

from cubelake.client.resources import scratch
from cubelake.host import limits

MIB = 1 << 20
JOB = "system.slice/slurmstepd.scope/job_7"


@pytest.fixture
def process(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "PROCESS", tmp_path)
    monkeypatch.setattr(os, "environ", {})
    return tmp_path


@pytest.mark.parametrize(
    ("groups", "kind", "root", "files"),
    [
        (
            f"0::/{JOB}/step_0/user/task_0",
            "cgroup2",
            "/",
            {f"{JOB}/memory.max": 64 * MIB, f"{JOB}/step_0/user/task_0/memory.max": "max"},
        ),
        (
            "5:cpu:/other\n4:memory:/slurm/uid_1/job_7/step_0\n0::/",
            "cgroup",
            "/",
            {
                "memory.limit_in_bytes": 2**63 - 4096,
                "other/memory.limit_in_bytes": MIB,
                "slurm/uid_1/job_7/memory.limit_in_bytes": 64 * MIB,
            },
        ),
        (
            "0::/user.slice/run-u1.scope",
            "cgroup2",
            "/",
            {"user.slice/memory.high": 64 * MIB, "user.slice/run-u1.scope/memory.max": 99 * MIB},
        ),
        ("0::/", "cgroup2", "/", {"memory.max": 64 * MIB}),
        ("4:memory:/docker/a", "cgroup", "/docker/a", {"memory.limit_in_bytes": 64 * MIB}),
    ],
    ids=["slurm", "slurm-v1", "systemd", "container", "container-v1"],
)
def test_the_tightest_group_above_the_process_counts(process, groups, kind, root, files):
    (process / "cgroup").write_text(groups + "\n")
    line = f"40 36 0:37 {root} {process}/the\\040groups rw shared:9 - {kind} {kind} rw\n"
    (process / "mountinfo").write_text(line)
    for name, limit in files.items():
        (process / "the groups" / name).parent.mkdir(parents=True, exist_ok=True)
        (process / "the groups" / name).write_text(f"{limit}\n")
    assert limits.memory_allowed() == 64 * MIB


def test_slurm_without_control_groups(process):
    os.environ.update(SLURM_MEM_PER_NODE="0", SLURM_MEM_PER_CPU="16", SLURM_CPUS_ON_NODE="4")
    assert limits.memory_allowed() == 64 * MIB


@pytest.mark.parametrize(("kind", "chosen"), [("tmpfs", "disk"), ("xfs", "usual")])
def test_a_temporary_folder_in_memory_is_passed_over(process, monkeypatch, kind, chosen):
    (process / "disk").mkdir()
    monkeypatch.setattr(scratch, "ON_DISK", str(process / "disk"))
    monkeypatch.setattr(scratch.tempfile, "tempdir", str(process / "usual"))
    lines = f"1 0 8:1 / / rw - ext4 sda rw\n2 1 0:2 / {process}/usual rw - {kind} x rw\n"
    (process / "mountinfo").write_text(lines)
    assert scratch.scratch_folder() == str(process / chosen)


def test_an_answer_larger_than_a_limit_that_the_kernel_enforces_is_held():
    program = """
import resource
resource.setrlimit(resource.RLIMIT_DATA, (300 << 20, 300 << 20))
from cubelake.client.results.memory import Budget
values = Budget(None).matrix(400, 1 << 17)
values.fill(1)
print(int(values.sum()))
"""
    one_thread = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    printed = subprocess.check_output([sys.executable, "-c", program], env=one_thread)
    assert int(printed) == 400 << 17


def test_the_machines_memory_and_a_limit_on_data_count(process, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (resource.RLIM_INFINITY,) * 2)
    assert limits.memory_allowed() == psutil.virtual_memory().total
    monkeypatch.setattr(resource, "getrlimit", lambda _: (64 * MIB, resource.RLIM_INFINITY))
    assert limits.memory_allowed() == 64 * MIB
