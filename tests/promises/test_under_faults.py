"""The short run: three sites on etcd, with the faults that need no privilege."""

from checks.promises.local import Plan, check_locally
from checks.promises.record import Fault


def test_no_promise_is_broken(tmp_path):
    verdict = check_locally(tmp_path, Plan(seed=1, seconds=40, analysts=4))
    assert not verdict.findings, f"{verdict}\nThe record and the logs are in {tmp_path}"
    assert len(verdict.history.all(Fault)) >= 4
