"""A site of its own, and a run whose fields can be checked."""

import struct
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import click
import numpy as np

from cubelake.bench.workload import archive
from cubelake.bench.workload.places import grid_keys
from cubelake.client.lake import Lake
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic.fields import labelled, pack
from cubelake.local import LocalCluster

FIRST_DAY, DATE_AT = datetime(2020, 1, 1), 12  # in section 1
STYLE = archive.Style("smooth", 22, 232, 2**7)  # 98 MB at nside 2048
CHECK_BYTES = 200e6  # that are downloaded at a time
PICTURES = 5  # that a run uses in turn, so that neighbouring layers differ


class Run:
    def __init__(self, nside: int, param: str = "2t") -> None:
        grid, places = grid_keys("nested", nside), archive._whole_grid("nested", nside)
        self._param, self._messages, self.cells = param, [], 12 * nside**2
        for draw in archive._scrambled(np.arange(PICTURES), param):
            (values,) = archive._windows(STYLE, draw[None], places)
            packed = pack(values, grid, STYLE.bits)
            self._messages.append(bytearray(labelled(packed, "icon", param, FIRST_DAY, grid, {})))
        self.field_bytes = sum(map(len, self._messages)) / PICTURES

    def field(self, day: int) -> memoryview:
        """Valid until the next is asked for."""
        message = memoryview(self._messages[day % PICTURES])
        date = (FIRST_DAY + timedelta(day)).timetuple()[:3]
        struct.pack_into(">H2B", only_field(message).identification, DATE_AT, *date)
        return message

    def write(self, lake: Lake, days: Iterable[int], expires: str = "9d") -> None:
        for day in days:
            with lake.step(expires=expires) as step:
                step.put(self.field(day))

    def check(self, lake: Lake, days: Sequence[int]) -> None:
        each = max(1, int(CHECK_BYTES / self.field_bytes))
        for some in (days[at : at + each] for at in range(0, len(days), each)):
            dates = [f"{FIRST_DAY + timedelta(day):%Y%m%d}" for day in some]
            found = lake.download({"param": self._param, "date": dates}).messages()
            for day, message in zip(some, found, strict=True):
                if bytes(message) != bytes(self.field(day)):
                    raise click.ClickException(f"step {day} did not come back as it was sent")


@contextmanager
def site(**shape: Any) -> Iterator[tuple[LocalCluster, Lake]]:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder)) as cluster:
        cluster.up(sites=["orca"], gateways=1, **shape)
        with cluster.connect() as lake:
            yield cluster, lake


def counted(lake: Lake, name: str) -> int:
    return sum(node["counters"].get(name, 0) for node in lake.status()["nodes"])
