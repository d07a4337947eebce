"""Read each step of a running simulation as it is saved: follow_simulation.py LAKE"""

import itertools
import sys
import threading
import time
from datetime import datetime, timedelta

import cubelake
from cubelake.grib.synthetic import climate_field

STREAM, STEPS = "example-live", 8
lake = cubelake.connect(sys.argv[1])


def simulate() -> None:
    """Stands in for a model, which would be a process of its own at the computing centre."""
    for hour in range(0, 3 * STEPS, 3):
        when = datetime(2040, 7, 1) + timedelta(hours=hour)
        with lake.step(stream=STREAM, expires="1d") as step:
            for param in ("2t", "msl"):
                step.put(climate_field("icon", param, when, nside=16, keys={"expver": "live"}))
        time.sleep(0.2)


threading.Thread(target=simulate).start()

madrid = {"type": "position", "points": [[40.42, -3.70]]}
for event in itertools.islice(lake.subscribe(STREAM, timeout=60), STEPS):
    [field] = lake.extract(event.key | {"param": "2t"}, feature=madrid).fields()
    print(f"step {event.sequence}, {field.key['time']} UTC: {field.values[0] - 273.15:.1f} C")
