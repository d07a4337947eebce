"""Plays each of a module's SCENARIOS on a new simulated lake: `python -m` this, with its name."""

import importlib
import sys
import traceback

from checks.histories.__main__ import _simulator
from checks.histories.findings import Verdict


def main(module):
    simulator = _simulator(jobs=2)  # The product may be imported only after this.
    scenarios = list(importlib.import_module(module).SCENARIOS.items())

    def play(stage, history, at):
        try:
            stage.begin()
            scenarios[at][1](stage)
        except Exception:
            return Verdict(history, "failed", traceback.format_exc())
        return Verdict(history)

    importlib.import_module("checks.histories.simulated").play = play
    verdicts = dict(simulator.play([(at, []) for at in range(len(scenarios))]))
    for at, (name, _) in enumerate(scenarios):
        print(f"{name}: {verdicts[at].rule or 'passed'}\n{verdicts[at].detail}")
    return any(one.rule for one in verdicts.values())


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
