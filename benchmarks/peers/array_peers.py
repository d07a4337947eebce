"""Time Icechunk and omfiles on the files of `cubelake bench load --keep`, and print JSON.

    python array_peers.py load GRIBS STORES
    python array_peers.py time GRIBS STORES --cells 1 1000 --threads 1 16

Every run is a new process and a new place. Its clock covers reading the codes and scaling
them into float64 arrays; the stores are already open and the scales in memory. The exit
status is 1 if any value differs by a bit from a whole-field ecCodes decode.
"""

import argparse
import hashlib
import itertools
import json
import multiprocessing
import os
import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
from grib_archive import cell_directions, find_series, packed_codes, reference_digests, unpack
from stores import DAYS, STORES


def processes(count: int | None = None) -> ProcessPoolExecutor:
    cores = len(os.sched_getaffinity(0))
    return ProcessPoolExecutor(count or cores, multiprocessing.get_context("spawn"))


def load(options: argparse.Namespace) -> dict:
    options.stores.mkdir(parents=True, exist_ok=True)
    scales = {}
    with processes() as pool:
        for name, fields in find_series(options.gribs, pool).items():
            years = [fields[start : start + DAYS] for start in range(0, len(fields), DAYS)]
            parts = zip(*pool.map(packed_codes, years), strict=True)
            codes, scales[name] = map(np.concatenate, parts)
            for peer in options.peers:
                STORES[peer](options.stores / peer).write(name, codes)
    np.savez(options.stores / "scales.npz", **scales)
    return {
        f"{peer}_bytes": sum(path.stat().st_size for path in files(options.stores / peer))
        for peer in options.peers
    }


def measure(options: argparse.Namespace) -> dict:
    rng = np.random.default_rng(options.seed)
    with processes() as pool:
        series = find_series(options.gribs, pool)
        directions = cell_directions(next(iter(series.values()))[0])
        places = [
            disc(directions, size, rng) for size in options.cells for _ in range(options.runs)
        ]
        by_series = pool.map(reference_digests, series.values(), itertools.repeat(places))
        expected = list(zip(*by_series, strict=True))

    results = []
    for peer, cache, threads, size in itertools.product(
        options.peers, options.page_cache, options.threads, options.cells
    ):
        seconds, exact = [], True
        for cells, digests in zip(places, expected, strict=True):
            if len(cells) == size:
                with processes(1) as pool:
                    job = pool.submit(timed_run, peer, options.stores, cells, cache, threads)
                    wall, got = job.result()
                seconds.append(wall)
                exact &= got == digests
        results.append(
            {"peer": peer, "page_cache": cache, "threads": threads, "cells": size}
            | {"median_s": statistics.median(seconds), "min_s": min(seconds), "max_s": max(seconds)}
            | {"bit_identical": exact}
        )
    return {
        "fields": sum(map(len, series.values())),
        "runs": options.runs,
        "results": results,
        # In the form that the GribJump measurement takes.
        "ranges": [",".join(f"{a}-{b}" for a, b in segments_of(cells, 1)) for cells in places],
    }


def disc(directions: np.ndarray, size: int, rng: np.random.Generator) -> np.ndarray:
    return np.sort(np.argsort(directions @ rng.normal(size=3))[:size])


def segments_of(cells: np.ndarray, chunk: int) -> list[tuple[int, int]]:
    """Ranges over the cells, joined wherever they touch the same or neighbouring chunks."""
    groups = np.split(cells, np.flatnonzero(np.diff(cells // chunk) > 1) + 1)
    return [(int(group[0]), int(group[-1]) + 1) for group in groups]


def timed_run(peer: str, stores: Path, cells: np.ndarray, cache: str, threads: int):
    store = STORES[peer](stores / peer)
    scales = dict(np.load(stores / "scales.npz"))
    ranges = segments_of(cells, store.chunk_cells)
    covered = np.concatenate([np.arange(start, stop) for start, stop in ranges])
    keep = np.searchsorted(covered, cells)

    def read(name: str) -> np.ndarray:
        codes = np.concatenate([readers[name](start, stop) for start, stop in ranges], axis=1)
        values = np.empty((len(codes), len(cells)))
        unpack(codes if len(covered) == len(cells) else codes.take(keep, 1), scales[name], values)
        return values

    # Start the library on one cell. That reader is dropped, since mapped pages cannot be evicted.
    store.open(next(iter(scales)))(0, 1)
    readers = {name: store.open(name) for name in scales}
    set_page_cache(store.folder, cache)
    with ThreadPoolExecutor(threads) as pool:
        start = time.perf_counter()
        arrays = list(pool.map(read, scales))
        wall = time.perf_counter() - start
    return wall, tuple(hashlib.sha256(array).hexdigest() for array in arrays)


def files(folder: Path) -> list[Path]:
    return [path for path in folder.rglob("*") if path.is_file()]


def set_page_cache(folder: Path, cache: str) -> None:
    buffer = bytearray(1 << 20)
    for path in files(folder):
        with open(path, "rb", buffering=0) as file:
            if cache == "cold":
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            else:
                while file.readinto(buffer):
                    pass


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("action", choices=["load", "time"])
    parser.add_argument("gribs", type=Path)
    parser.add_argument("stores", type=Path)
    parser.add_argument("--peers", nargs="+", choices=STORES, default=["icechunk", "omfiles"])
    parser.add_argument("--cells", nargs="+", type=int, default=[1, 1000])
    parser.add_argument("--threads", nargs="+", type=int, default=[16])
    parser.add_argument(
        "--page-cache", nargs="+", choices=["warm", "cold"], default=["warm", "cold"]
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    report = load(options) if options.action == "load" else measure(options)
    print(json.dumps(report, indent=2))
    return 0 if all(result["bit_identical"] for result in report.get("results", [])) else 1


if __name__ == "__main__":
    sys.exit(main())
