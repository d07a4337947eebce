"""Calls that race end as they would have in one order or the other."""

import json
import os
import subprocess
import sys

from checks.histories.__main__ import ENVIRONMENT, LIBRARIES
from tests.simulations.test_model_histories import ROOT, assert_agree

PLAYER = f"""
import {", ".join(LIBRARIES)}
from checks.simulation.machine.install import install
install()
from tests.simulations.races import play_all
play_all()
"""


def test_races_of_uploads_and_withdrawals():
    command, env = [sys.executable, "-c", PLAYER], os.environ | ENVIRONMENT
    done = subprocess.run(command, cwd=ROOT, env=env, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stderr
    faults = [f"{name}\n{fault}" for name, fault in json.loads(done.stdout).items() if fault]
    assert not faults, "\n".join(faults)


def test_parts_form_a_step_though_their_attempt_has_repeated_a_field_of_it_elsewhere():
    assert_agree(
        "ingest members=2 params=165 days=2 site=kestrel;"
        "part members=1 params=165 days=2 site=lynx attempt=2 part=0;"
        "part members=2 days=2 site=kestrel attempt=2 part=1 again;"
        "part members=2 params=165 days=2 site=lynx attempt=2 part=1 again;"
        "part members=1 days=2 site=kestrel attempt=2 part=0 again"
    )
