import os
import time
from concurrent.futures import CancelledError

import psutil
import pytest

from cubelake.host.pool import ChildEnded, Invocation, ProcessPool


def test_a_call_goes_to_the_first_child_that_is_free(tmp_path):
    gate = tmp_path / "gate"
    gate.touch()
    wait = f"import os, time\nwhile not os.path.exists({str(gate)!r}): time.sleep(0.01)"
    pool = ProcessPool(2, setup=Invocation(exec, (wait,)))
    ready = pool.call(os.getpid)
    gate.unlink()  # so that a second child never gets ready
    jobs = [pool.submit(time.sleep, 0.2), pool.submit("os:getpid")]
    assert jobs[1].result() == ready
    pool.close()


def test_a_job_that_is_given_up_ends_whether_it_waits_or_runs():
    pool = ProcessPool(1)
    first = pool.call(os.getpid)
    running, waiting = pool.submit(time.sleep, 600), pool.submit(os.getpid)
    while not running.running():
        time.sleep(0.01)
    for job, error in ((waiting, CancelledError), (running, ChildEnded)):
        pool.give_up(job)
        with pytest.raises(error):
            job.result()
    assert pool.call(os.getpid) != first
    pool.close()


def test_calls_fail_if_no_child_can_be_set_up():
    pool = ProcessPool(2, setup=Invocation(int, ("no number",)))
    for job in [pool.submit(os.getpid) for _ in range(5)]:
        with pytest.raises(ChildEnded, match="could not start"):
            job.result()


def test_a_call_that_crashes_every_child_fails_alone():
    pool = ProcessPool(3, calls_each=1)
    jobs = [pool.submit(os.abort if n % 3 == 1 else os.getpid) for n in range(9)]
    assert [job.exception() is not None for job in jobs] == [n % 3 == 1 for n in range(9)]
    pool.close()


def test_an_idle_child_retires_and_an_error_comes_back():
    pool = ProcessPool(1, idle_life=0.1)
    with pytest.raises(ValueError, match="no number"):
        pool.call(int, "no number")
    child = pool.call(os.getpid)
    while psutil.pid_exists(child):
        time.sleep(0.05)
    assert pool.call(abs, -3) == 3
    pool.close()
