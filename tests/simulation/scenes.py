"""Plays a module's scenes in the simulator, where waits are exact and cost no real time.

    python -m tests.simulation.scenes tests.simulation.site_scenes [NAME...]

A scene is a function in the module's `SCENES`. It is given a cluster that has no config yet, and
fails by raising. The last line that is printed has each scene's failure, if any, as JSON.
A scene must pass with any SCENE_DICE, a number that chooses how its threads and packets interleave.
"""

import functools
import importlib
import json
import logging
import os
import subprocess
import sys
import traceback
from pathlib import Path

from checks.histories.__main__ import ENVIRONMENT, LIBRARIES

LONGEST = 1000.0  # simulated seconds


def scene_in(scenes, *variants):
    """Decorates a scene, which is played once for each variant, given as `how`."""

    def add(play):
        for variant in variants:
            scenes[f"{play.__name__} {variant}"] = functools.partial(play, how=variant)
        if not variants:
            scenes[play.__name__] = play

    return add


def failures_of(module):
    """Plays all its scenes in another process, since the simulator replaces threads and time."""
    done = subprocess.run(
        [sys.executable, "-m", "tests.simulation.scenes", module],
        cwd=Path(__file__).parents[2],
        env=os.environ | ENVIRONMENT,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def main(module, *chosen):
    for library in LIBRARIES:
        importlib.import_module(library)
    importlib.import_module("checks.simulation.machine.install").install()
    from checks.simulation import stand_ins
    from checks.simulation.forks import Outcome, in_forks
    from checks.simulation.machine.scheduler import Process, Thread, world
    from checks.simulation.rig import Cluster
    from checks.simulation.servers import Logs

    stand_ins.put_in_place()
    logging.basicConfig(handlers=[logging.NullHandler()], force=True)
    scenes = importlib.import_module(module).SCENES
    names = [name for name in scenes if not chosen or name.startswith(chosen)]

    def simulate(at, folder):
        failures = ["it never ended"]

        def operate():
            try:
                scenes[names[at]](Cluster(folder / "lake", Logs()))
                failures.clear()
            except BaseException:
                failures[:] = [traceback.format_exc()]

        world.dice.seed(int(os.environ.get("SCENE_DICE", 1)))
        world.run(Thread(Process("operator"), operate), until=world.now + LONGEST)
        return Outcome(at, "\n".join(failures + world.crashes), [])

    failed = {}
    for outcome in in_forks(simulate, range(len(names)), 2, None):
        failed[name := names[outcome.seed]] = outcome.report
        print(f"{name}: {outcome.cpu_seconds:.1f} s\n{outcome.report}".strip(), flush=True)
    print(json.dumps(failed))


if __name__ == "__main__":
    main(*sys.argv[1:])
