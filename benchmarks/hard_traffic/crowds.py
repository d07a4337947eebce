"""Many runs, and many subscribers."""

import time
from datetime import timedelta

import numpy as np

from benchmarks.hard_traffic.rig import FIRST, Checked, Trial, measure
from cubelake.client.lake import Lake
from cubelake.grib.synthetic import climate_field


def runs(trial: Trial) -> None:
    """Listing 10,000 runs at three sites."""
    count = round(10_000 * trial.scale)
    names = [np.base_repr(36**3 * 10 + run, 36).lower() for run in range(count)]
    steps = b"".join(
        climate_field("icon", param, FIRST + timedelta(day), nside=1, keys={"expver": "zzzz"})
        for day in range(4)
        for param in ("2t", "msl")
    )

    def load(lake: Lake) -> None:
        for part, first in enumerate(range(0, count, 100)):
            own = (steps.replace(b"zzzz", name.encode()) for name in names[first : first + 100])
            lake.ingest(b"".join(own), site=list(lake.sites)[part % 3])

    def ask(lake: Lake) -> Checked:
        found = [(one.keys["expver"], one.fields) for one in lake.simulations().simulations]
        return found, lambda: np.testing.assert_equal(found, [(name, 8) for name in names])

    with trial.lake("runs", load, ("orca", "lynx", "kestrel")) as cluster:
        lake = cluster.connect("orca")
        time.sleep(15)
        for label in f"Listing {count} runs", "Again":
            measure(cluster, label, lambda: ask(lake))
        cluster.stop("orca-gateway-1")
        cluster.start("orca-gateway-1")
        measure(cluster, "After a restart", lambda: ask(lake))
