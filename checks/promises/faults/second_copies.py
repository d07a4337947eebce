"""Faults for a run whose series are popular, and so have second copies of their shards."""

import contextlib

from checks.promises.faults import disks
from checks.promises.faults.blow import NODE, Blow, Kind
from checks.promises.faults.kinds import kill


def kill_beside_spoilt_copies(blow: Blow) -> None:
    """All the site's copies are damaged or hold another's bytes, just when reads turn to them."""
    folders = map(blow.rig.disk, blow.rig.cluster.disks(blow.site))
    paths = sorted(path for folder in folders for path in folder.glob("*/cached/*.second"))
    for path in blow.dice.sample(paths, len(paths) // 4):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:  # Its node runs.
            file.write(blow.dice.choice(paths).read_bytes())
    disks.spoil(paths, blow.dice)
    kill(blow)


COPY_FAULTS = [Kind("kill-beside-spoilt-copies", kill_beside_spoilt_copies, [NODE])]
COPY_KINDS = [kind.name for kind in COPY_FAULTS]
