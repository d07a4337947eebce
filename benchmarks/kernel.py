"""Times the kernel on one core with a warm page cache. Needs about 5 GB of temporary disk."""

import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from statistics import median
from typing import IO

import click
import eccodes
import numpy as np

from cubelake import grib, kernel
from cubelake.grib.synthetic import PARAMS, climate_field

ROWS_A_CALL = 2000
rng = np.random.default_rng(0)


def seconds(work: Callable[..., object], *args: object, **options: object) -> float:
    def once() -> float:
        start = time.perf_counter()
        work(*args, **options)
        return time.perf_counter() - start

    return median(once() for _ in range(5))


def store(file: IO[bytes], messages: list[bytes], count: int, spacing: int | None) -> np.ndarray:
    """Writes `count` fields, cycling through `messages`. Returns extract's five columns."""
    indexes = [kernel.build_index(m, grib.describe(m).packing, spacing=spacing) for m in messages]
    places = []
    for i in range(count):
        message, index = messages[i % len(messages)], indexes[i % len(messages)]
        places.append((file.fileno(), file.tell(), len(message), len(index), kernel.seal(index)))
        file.write(message + index)
    file.flush()
    os.fsync(file.fileno())
    return np.array(places).T


def basin(cells: int) -> np.ndarray:
    """A disc of nested cells, which is dozens of ranges."""
    index = np.arange(4096)
    x, y = (sum((index >> (2 * bit + odd) & 1) << bit for bit in range(6)) for odd in (0, 1))
    distance = np.hypot(x - rng.uniform(20, 44), y - rng.uniform(20, 44))
    inside = np.isin(index, np.argsort(distance)[:cells])
    edges = np.flatnonzero(np.diff(inside, prepend=False, append=False))
    return edges.reshape(-1, 2) + 4096 * rng.integers(12)


def cut(places: np.ndarray, ranges: np.ndarray) -> list[kernel.Extracted]:
    starts = range(0, places.shape[1], ROWS_A_CALL)
    return [kernel.extract(*places[:, i : i + ROWS_A_CALL], ranges) for i in starts]


def time_extraction(places: np.ndarray, cells: int, selections: list[np.ndarray]) -> None:
    fields, runs = places.shape[1], []
    for ranges in selections:
        start = time.perf_counter()
        parts = cut(places, ranges)
        took = time.perf_counter() - start
        assert not any(part.status.any() for part in parts)
        runs.append((took * 1e6, sum(p.read_bytes for p in parts), sum(len(p.tile) for p in parts)))
    took, read, sent = np.median(runs, axis=0) / fields
    print(f"  {cells} cells: {took:.2f} us, {read:.0f} B read, {sent:.0f} B of tile a field")


def time_decoding(places: np.ndarray, ranges: np.ndarray) -> None:
    parts = cut(places, ranges)
    out = np.ones((places.shape[1], np.diff(ranges).sum()))

    def decode(i: int) -> None:
        kernel.decode_tile(parts[i].tile, out, [[i * ROWS_A_CALL, len(parts[i].status)]])

    for threads in (1, 4):
        with ThreadPoolExecutor(threads) as pool:
            took = seconds(lambda: list(pool.map(decode, range(len(parts)))))
        print(f"  decode {out.size} values, {threads} threads: {took * 1e3:.1f} ms")
    print(f"  NumPy fills the same matrix in {seconds(out.fill, 1.5) * 1e3:.1f} ms")


def large_message(bitmap: bool) -> bytes:
    """Nside 2048, with noise enough to take about 100 MB."""
    handle = eccodes.codes_new_from_message(
        climate_field("icon", "2t", datetime(2000, 1, 1), nside=2048)
    )
    values = eccodes.codes_get_values(handle)
    values += rng.uniform(-40, 40, len(values))
    if bitmap:
        eccodes.codes_set(handle, "bitmapPresent", 1)
        values[np.arange(len(values)) // 1000 % 10 == 0] = 9999
    eccodes.codes_set_values(handle, values)
    message: bytes = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


def report_index(name: str, messages: list[bytes], spacing: int | None) -> None:
    fields = [(message, grib.describe(message).packing) for message in messages]

    def build() -> int:
        return sum(len(kernel.build_index(*field, spacing=spacing)) for field in fields)

    size, cells = sum(map(len, messages)), sum(packing.cells for _, packing in fields)
    print(
        f"{name}, {size / len(messages) / 1e3:.0f} kB, {8 * size / cells:.1f} bits a cell, "
        f"spacing {spacing or 'default'}: index {build() / size:.2%}, "
        f"built at {size / seconds(build) / 1e6:.0f} MB/s"
    )


@click.command(help=__doc__)
@click.option("--fields", default=60_000)
@click.option("--spacing", "spacings", type=int, multiple=True, help="Values between marks.")
def main(fields: int, spacings: tuple[int, ...]) -> None:
    days = [datetime(2000, 1, 1) + timedelta(days=40 * i) for i in range(9)]
    small = [climate_field("icon", param, day) for param in list(PARAMS)[:8] for day in days]
    points = [np.array([[cell, cell + 1]]) for cell in rng.integers(49152, size=15)]
    basins = {cells: [basin(cells) for _ in range(5)] for cells in (125, 1000)}
    for spacing in spacings or (None,):
        report_index("nside 64", small, spacing)
        with tempfile.TemporaryFile() as file:
            places = store(file, small, fields, spacing)
            time_extraction(places, 1, points)
            for cells, selections in basins.items():
                time_extraction(places, cells, selections)
                if spacing is None:
                    time_decoding(places, selections[0])
    for bitmap in (False, True):
        message = large_message(bitmap)
        for spacing in spacings or (None,):
            report_index("nside 2048" + " with a bitmap" * bitmap, [message], spacing)
            with tempfile.TemporaryFile() as file:
                places = store(file, [message], 1, spacing)
                cells = rng.integers(12 * 2048**2, size=1000)
                most = max(kernel.extract(*places, [[c, c + 1]]).read_bytes for c in cells)
                print(f"  1 cell: at most {most} B read, over 1000 places")


if __name__ == "__main__":
    main()
