"""Clusters whose gateways run some lines of a test's as they start."""

import os

from cubelake.local import LocalCluster
from cubelake.membership import waits

PATIENCE = 30  # seconds


class HookedCluster(LocalCluster):
    hook = ""

    def _spawn(self, name, env={}):  # noqa: B006
        if name in self.names(role="gateway"):
            (hooks := self.folder / "hooks").mkdir(exist_ok=True)
            if not (hook := hooks / "sitecustomize.py").exists():
                hook.write_text(self.hook)
            paths = [str(hooks), env.get("PYTHONPATH", os.environ.get("PYTHONPATH"))]
            env = env | {"PYTHONPATH": os.pathsep.join(filter(None, paths))}
        super()._spawn(name, env)


class PatientCluster(HookedCluster):
    """For tests that count a sound site's reads. No node is gone round for a short stall."""

    hook = f"from cubelake.membership import waits\nwaits.IDLE_REBUILD = {PATIENCE}\n"

    def configure(self, **shape):
        assert waits.IDLE_REBUILD < PATIENCE  # It fails here if that gets another name.
        if "settings" in shape:
            shape["settings"] |= {"silence": PATIENCE, "site_deadline": PATIENCE}
        return super().configure(**shape)


class SteadyWrites(HookedCluster):
    """For tests that count volumes. None is left for a node's short stall."""

    hook = f"from cubelake.membership import node_link\nnode_link.LAG_SECONDS = {PATIENCE}\n"
