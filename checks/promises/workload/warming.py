"""Starts each gateway's ecCodes processes while the machine is still idle.

They start at its first upload, which on two cores and under the workload took over 20 s.
"""

import contextlib
from collections.abc import Iterable

import numpy as np

from checks.promises.record import Key
from checks.promises.workload.clients import Target
from checks.promises.workload.fields import make_field
from cubelake.errors import BadGrib, Unavailable
from cubelake.grib.messages.sections import only_field

WAIT = 120.0


def warm(target: Target, urls: Iterable[str]) -> None:
    """With a field that is named and then fails to decode, so nothing is stored."""
    noise = np.random.default_rng(0)
    message = bytearray(make_field("warm", Key(1, 1, 167, 0), "regular", "grid_jpeg", noise))
    values = only_field(message).data[5:]
    values[:] = bytes(len(values))
    for url in urls:
        with (
            contextlib.suppress(BadGrib, Unavailable),
            target.get(url, "/v1/ingest", {}, WAIT, bytes(message)),
        ):
            raise AssertionError(f"{url} saved a field that cannot be decoded")
