"""The sealed form on one core: its size, what sealing costs, and what reads of it cost.

python benchmarks/sealed_form.py size FILE[:PARAM[:EVERY]]...   # any GRIB fields, as CCSDS
python benchmarks/sealed_form.py small          # nside 64, warm
python benchmarks/sealed_form.py large          # 100 MB fields, cold
"""

import argparse
import os
import tempfile
import time
from datetime import datetime, timedelta

import eccodes
import numpy as np
import xxhash

from cubelake import grib, kernel, sealed
from cubelake.bench.workload.places import TRUE_CELLS
from cubelake.grib.synthetic import climate_field
from cubelake.host import buffers
from cubelake.node.shards.file import BLOCK, SUM_BYTES

PARAMS = ("2t", "avg_tprate", "msl", "10u", "10v", "2d", "tcc", "skt")
CODES = [sealed.Code(10, 3), sealed.Code(4, 2), sealed.Code(1, 2)]
LAYER = 32


class Fields:
    """Messages and their indexes in one file, as a node keeps them."""

    def __init__(self, folder):
        self.folder, self.file = folder, self.new_file(folder)
        self.places, self.addresses, self.digests = [], [], []

    @staticmethod
    def new_file(folder):
        return tempfile.TemporaryFile(dir=folder, buffering=0)

    def add(self, address, message, index=None):
        index = index or kernel.build_index(message, grib.describe(message).packing)
        offset = self.file.seek(0, os.SEEK_END)
        self.file.writelines([message, index])
        self.places.append(
            (self.file.fileno(), offset, len(message), len(index), kernel.seal(index))
        )
        self.addresses.append(address)
        self.digests.append(xxhash.xxh3_128_digest(message))

    def repeat(self, steps):
        """No cube knows of another layer, so whole layers can stand in for later ones."""
        count = len(self.places)
        self.places, self.digests = (
            [own[n % count] for n in range(steps)] for own in (self.places, self.digests)
        )
        self.addresses = [(0, step) for step in range(steps)]

    @property
    def bytes(self):
        return sum(place[2] for place in self.places)

    def seal(self, code=CODES[0], cubes=True, scale=1):
        """Returns the head, a file of the whole body, and CPU seconds a GB, parity included."""
        body = self.new_file(self.folder)
        with self.new_file(self.folder) as scratch:
            start = time.process_time()
            built = sealed.build(
                kernel.StoredFields.of(*np.array(self.places).T),
                np.array(self.addresses),
                np.frombuffer(b"".join(self.digests), np.int64).reshape(-1, 2),
                scratch.fileno(),
                cubes=cubes,
                piece_scale=scale,
            )
            length = code.shard_length(built.length)
            for offset in range(0, length, 1 << 20):
                size = min(1 << 20, length - offset)
                code.parity([built.read(n * length + offset, size) for n in range(code.data)])
            cost = (time.process_time() - start) / self.bytes * 1e9
            for offset in range(0, built.length, 1 << 24):
                body.write(built.read(offset, min(1 << 24, built.length - offset)))
        return built.head, body, cost


def opened(head, body):
    return sealed.Sealed(head, body.fileno(), 0, body.tell())


def on_disk(head, length, code):
    """Each shard has the head, and a checksum for each block."""
    shard = code.shard_length(length)
    return (code.data + code.spare) * (shard + len(head) + SUM_BYTES * -(-shard // BLOCK))


def as_ccsds(handle):
    """The same integers and scales."""
    if eccodes.codes_get(handle, "packingType") != "grid_ccsds":
        values, scales = eccodes.codes_get_values(handle), ("binary", "decimal")
        binary, decimal = (eccodes.codes_get(handle, f"{own}ScaleFactor") for own in scales)
        bits = round(np.ptp(values) * 10.0**decimal / 2.0**binary).bit_length()
        keys = {"deleteLocalDefinition": 1, "edition": 2, "packingType": "grid_ccsds"}
        for key, value in (keys | {"bitsPerValue": bits, "decimalScaleFactor": decimal}).items():
            eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, values)
    return eccodes.codes_get_message(handle)


def varied(message, steps):
    """The field turned to a random longitude at each step, so that none predicts another."""
    handle, rng = eccodes.codes_new_from_message(message), np.random.default_rng(0)
    eccodes.codes_set(handle, "missingValue", 1e30)
    values, made = eccodes.codes_get_values(handle), []
    is_reduced = eccodes.codes_is_defined(handle, "pl")
    rows = eccodes.codes_get(handle, "Nj") if eccodes.codes_is_defined(handle, "Nj") else 1
    edges = eccodes.codes_get_array(handle, "pl").cumsum()[:-1] if is_reduced else rows
    for _ in range(steps):
        east, lines = rng.random(), np.split(values, edges)
        moved = np.concatenate([np.roll(line, round(east * len(line))) for line in lines])
        eccodes.codes_set_values(handle, moved)
        made.append(eccodes.codes_get_message(handle))
    eccodes.codes_release(handle)
    return made


def synthetic(param, step, nside, bits=None):
    when = datetime(2020, 1, 1) + timedelta(step)
    return climate_field("icon", param, when, nside=nside, bits=bits)


def columns_of(options):
    """A file's own steps if it has a layer of them, or else its first field, varied."""
    for named in options.files:
        (path, param, every), messages = (named + "::").split(":")[:3], []
        with open(path, "rb") as file:
            while handle := eccodes.codes_grib_new_from_file(file):
                if param in ("", eccodes.codes_get(handle, "shortName")):
                    messages.append(as_ccsds(handle))
                eccodes.codes_release(handle)
        messages = messages[:: int(every or 1)]
        own = messages[: len(messages) // LAYER * LAYER]
        yield os.path.basename(named), own or varied(messages[0], LAYER)
    for param in () if options.files else PARAMS:
        yield (
            param,
            [synthetic(param, step, options.nside, options.bits) for step in range(LAYER)],
        )


def size(options):
    print(f"{'field':40}     cells  bits  piece   form   10+3    4+2    1+2  CPU s/GB")
    totals, each = np.zeros(6), []
    for name, messages in columns_of(options):
        fields, cells = Fields(options.folder), grib.describe(messages[0]).grid.size
        for step, message in enumerate(messages):
            fields.add((0, step), message)
        fields.repeat(options.steps)
        scale = round(TRUE_CELLS / cells) if options.true_size else 1
        head, body, cost = fields.seal(cubes=not options.records, scale=scale)
        piece = opened(head, body).head.sheets["piece_cells"][0]
        stored = [body.tell() + len(head), *(on_disk(head, body.tell(), code) for code in CODES)]
        totals += [fields.bytes, *stored, cost * fields.bytes]
        each.append(np.array(stored) / fields.bytes)
        bits, ratios = 8 * fields.bytes / options.steps / cells, ratios_in(each[-1])
        print(f"{name:40}{cells:10}{bits:6.1f}{piece:7}{ratios}{cost:10.1f}", flush=True)
    print(f"{'together':63}{ratios_in(totals[1:5] / totals[0])}{totals[5] / totals[0]:10.1f}")
    print(f"{'with as many bytes of each':63}{ratios_in(np.mean(each, axis=0))}")


def ratios_in(ratios):
    return "".join(f"{own:7.3f}" for own in ratios)


def disc(rng, nside, cells):
    """Ranges of the nested cells nearest to a random place."""
    side = int(np.sqrt(cells)) + 3
    x, y = np.mgrid[:side, :side].reshape(2, -1)
    near = np.hypot(x - side / 2, y - side / 2).argsort()[:cells]
    x, y = np.stack([x[near], y[near]]) + rng.integers(0, nside - side, (2, 1))
    number = sum((x >> b & 1) << 2 * b | (y >> b & 1) << 2 * b + 1 for b in range(13))
    number = np.sort(number) + rng.integers(12) * nside**2
    breaks = np.flatnonzero(np.diff(number) > 1)
    return np.column_stack([number[[0, *breaks + 1]], number[[*breaks, -1]] + 1])


def served(task):
    found = sealed.run(task, None)
    assert found.parts
    assert not len(found.absent) + len(found.damaged)
    return found


def small(options):
    """A request of the main job: so many volumes of one column each, and a call for every 2 MiB."""
    volumes, files, rng = {}, [], np.random.default_rng(0)
    for number, param in enumerate(PARAMS):
        fields = Fields(options.folder)
        for step in range(options.steps):
            fields.add((0, step), synthetic(param, step, options.nside, options.bits))
        head, body, cost = fields.seal()
        files.append(body)
        print(f"{param}: {body.tell() / fields.bytes:.3f} of the messages, {cost:.1f} CPU s/GB")
        volumes |= {number + 8 * copy: opened(head, body) for copy in range(4)}
    steps = options.steps
    slices = np.array([(n, 0, 0, steps, 1, n * steps) for n in volumes])
    print("cells   ns a field   read a field   tile a field")
    for cells, calls in [(1, 300), (125, 60), (1000, 30)]:
        own, spent, read, sent = slices[: 4 if cells == 1000 else None], [], 0, 0
        for call in range(calls):
            ranges, own = disc(rng, options.nside, cells), np.roll(slices, 4 * call, 0)[: len(own)]
            start = time.thread_time()
            found = served(sealed.values(volumes, own, ranges))
            spent.append(time.thread_time() - start)
            read, sent = read + found.read_bytes, sent + len(found.parts[0].buffers[0])
        count = calls * len(own) * steps
        print(f"{cells:5}{1e9 * sum(spent) / count:13.0f}{read / count:15.0f}{sent / count:15.1f}")
    for count in (1, 64):
        start = time.thread_time()
        for number in range(8):
            served(sealed.messages(volumes, np.array([[number, 0, 99, count, 1, 0]])))
        print(f"{count} whole fields: {(time.thread_time() - start) / 8 * 1e3:.1f} ms")


def large(options):
    fields, rng = Fields(options.folder), np.random.default_rng(0)
    distinct = [synthetic("2t", step, options.nside, options.bits) for step in range(3)]
    indexes = [kernel.build_index(own, grib.describe(own).packing) for own in distinct]
    for step in range(options.steps):  # No record depends on another step, so they may repeat.
        fields.add((0, step), distinct[step % 3], indexes[step % 3])
    head, body, cost = fields.seal()
    each, volumes = fields.bytes / options.steps, {0: opened(head, body)}
    print(f"{options.steps} fields of {each / 1e6:.0f} MB: {body.tell() / fields.bytes:.3f} times")
    print(f"head {len(head)} B, {volumes[0].memory} B in memory; {cost:.1f} CPU s/GB")
    print("cells a piece:", volumes[0].head.sheets["piece_cells"][0])
    os.fsync(body.fileno())
    os.fsync(fields.file.fileno())

    def cold(name, work):
        for file in (body, fields.file):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for state in ("cold", "warm"):
            start, cpu = time.perf_counter(), time.thread_time()
            work()
            took, cpu = time.perf_counter() - start, time.thread_time() - cpu
            print(f"{name:34}{state}{1e3 * took:9.1f} ms, {1e3 * cpu:.1f} of CPU")

    def steps(first, count):
        return np.array([[0, 0, first, count, 1, 0]])

    def cut(slices, ranges):
        return lambda: served(sealed.values(volumes, slices, ranges))

    def in_order():
        for step in range(16):
            served(sealed.messages(volumes, steps(step, 1)))

    def unsealed():
        for fd, offset, length, *_ in fields.places[:16]:
            xxhash.xxh3_128_digest(sealed.read_ranges(fd, [offset, length]))

    middle, area = options.steps // 2, options.nside**2
    cold("a point, every step", cut(steps(0, options.steps), disc(rng, options.nside, 1)))
    cold("79,000 cells, every step", cut(steps(0, options.steps), disc(rng, options.nside, 79_000)))
    cold("4% of the globe, one step", cut(steps(middle, 1), disc(rng, options.nside, area // 2)))
    cold("one whole field", lambda: served(sealed.messages(volumes, steps(middle, 1))))
    cold("16 whole fields, one at a time", in_order)
    cold("the same, not sealed", unsealed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["size", "small", "large"])
    parser.add_argument("files", nargs="*")
    parser.add_argument("--steps", type=int)
    parser.add_argument("--nside", type=int)
    parser.add_argument("--bits", type=int, help="of the synthetic fields; 9 is like real ones")
    parser.add_argument("--records", action="store_true", help="for `size`, in place of cubes")
    parser.add_argument("--true-size", action="store_true", help="for `size`: its pieces")
    parser.add_argument("--folder", help="on the disk to measure")
    options = parser.parse_intermixed_args()
    buffers.keep_freed_memory()  # as a node does
    options.steps = options.steps or {"size": 1024, "small": 340, "large": 64}[options.what]
    options.nside = options.nside or (2048 if options.what == "large" else 64)
    {"size": size, "small": small, "large": large}[options.what](options)


if __name__ == "__main__":
    main()
