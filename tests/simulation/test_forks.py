"""A long run goes on after a seed that raises, crashes or sticks."""

import json
import subprocess
import sys
from pathlib import Path

RUN = """
import json, os, resource, signal, sys
from pathlib import Path
from checks.simulation import forks

def stick():
    forks.STUCK_AFTER = 0.01
    forks.show_life()
    signal.pause()

def crash():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.abort()

def simulate(seed, folder):
    (folder / "where").write_text(str(folder))
    [lambda: 1 / 0, crash, stick, lambda: None][seed]()
    return forks.Outcome(seed, "fine", [])

outcomes = forks.in_forks(simulate, range(4), 2, Path(sys.argv[1]))
print(json.dumps({each.seed: [each.broken, each.report] for each in outcomes}))
"""


def test_each_bad_seed_is_reported_and_kept_and_the_rest_still_run(tmp_path):
    root = Path(__file__).parents[2]
    said = json.loads(subprocess.check_output([sys.executable, "-c", RUN, tmp_path], cwd=root))
    assert said.pop("3") == [[], "fine"]
    for seed, words in {"0": "ZeroDivisionError", "1": "in crash", "2": "Timeout"}.items():
        broken, report = said[seed]
        assert broken
        assert words in report
        assert not Path((tmp_path / seed / "where").read_text()).exists()
    assert not (tmp_path / "3").exists()
