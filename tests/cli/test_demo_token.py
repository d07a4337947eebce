"""The demo, for a user who has a token of another lake."""

import os

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its check uses that token")
def test_the_demo_ignores_a_token_in_the_environment(run_cli, tmp_path):
    env = os.environ | {"CUBELAKE_TOKEN": "of-another-lake"}
    run_cli("demo", "--years", 2, cwd=tmp_path, env=env, timeout=300)
