"""Volumes that are sealed into shard files, and read as a node with one of those would."""

import numpy as np
import xxhash

from cubelake import grib, kernel, sealed
from cubelake.kernel.sheets import Cutting, cut_disks
from cubelake.model.slices import rows_of, slices_at
from tests.kernel.fields import Field, Shelf, decode_by_both

NUMBER = 7
FORM = {"cubes": False, "packed_notes": True}  # conftest.py runs each test with and without cubes.


def field_of(message):
    return Field(bytes(message), grib.describe(message).packing, grib.decode(message))


def build(folder, fields, scratch, spoil=None, cubes=None, memory=0):
    """`fields` is a dict by (column, position)."""
    with open(folder / "fields", "w+b", buffering=0) as file:
        shelf = Shelf(file)
        places = np.array([shelf.add(field) for field in fields.values()])
        if spoil:
            spoil(shelf)
        digests = b"".join(xxhash.xxh3_128_digest(field.message) for field in fields.values())
        return sealed.build(
            kernel.StoredFields.of(*places.T),
            np.array(list(fields)),
            np.frombuffer(digests, np.int64).reshape(-1, 2),
            scratch.fileno(),
            cubes=FORM["cubes"] if cubes is None else cubes,
            memory=memoryview(bytearray(memory)),
            packed_notes=FORM["packed_notes"],
        )


def shards_of(built, code):
    length = code.shard_length(built.length)
    data = [built.read(shard * length, length) for shard in range(code.data)]
    return list(map(bytearray, data + code.parity(data)))


class Site:
    """Holds shard `own` in a file, and the others in memory."""

    def __init__(self, folder, fields, code=None, own=0, built=None):
        self.fields, self.code, self.own = fields, code or sealed.Code(1, 0), own
        with open(folder / "scratch", "w+b") as scratch:
            built = built or build(folder, fields, scratch)
            self.shards = shards_of(built, self.code)
        self.head, self.length = built.head, len(self.shards[0])
        self.cuts = built.layout.cuts(self.length, self.code.data)
        self.file = open(folder / "shard", "w+b", buffering=0)  # noqa: SIM115
        self.lost, self.asked = set(), []
        self.hold(own)

    def __del__(self):
        if hasattr(self, "file"):
            self.file.close()

    def hold(self, own, apron=b""):
        self.file.seek(0)
        end = self.file.write(b"label" + self.head + self.shards[own])
        self.file.write(b"sums" + apron)
        span = own * self.length, (own + 1) * self.length, 5 + len(self.head), self.length
        where = {"follows_head": True, "apron": (end + 4, len(apron))}
        volume = sealed.Sealed(self.head, self.file.fileno(), *span, **where)
        self.volumes = {NUMBER: volume}

    def fetch(self, wants):
        self.asked.append(wants)
        found = []
        for _, start, length, failures in wants.tolist():
            for shard, first, size in sealed.split([start, length], self.length).tolist():
                ranges = {n: own[first : first + size] for n, own in enumerate(self.shards)}
                gone = self.lost | ({shard} if failures and self.code.spare else set())
                found.append(self.code.rebuild({n: ranges[n] for n in ranges.keys() - gone}, shard))
        return b"".join(found)

    def serve(self, read, addresses, *more):
        slices = slices_at([(NUMBER, *address) for address in addresses])
        return sealed.run(read(self.volumes, slices, *more), self.fetch)

    def cut(self, addresses, ranges, skipped=0, spares_cache=True):
        """As a node's one call does."""
        slices = slices_at([(NUMBER, *address) for address in addresses]).tobytes()
        asked = ((self.volumes, slices),), np.array(ranges, np.int64).tobytes(), skipped
        return cut_disks(*asked, spares_cache=spares_cache, in_turns=False)

    def values(self, addresses, ranges, plane=0):
        """By row, for those that were served."""
        ranges, found = np.array(ranges).reshape(-1, 2), {}
        self.served = self.serve(sealed.values, addresses, ranges, Cutting(plane))
        for part in self.served.parts:
            rows = rows_of(part.spans).tolist()
            out = np.empty((len(rows), int(np.diff(ranges).sum())))
            decode_by_both(b"".join(part.buffers), out, [0, len(rows)])
            found |= zip(rows, out, strict=True)
        return found

    def messages(self, addresses, read=sealed.messages):
        self.served = self.serve(read, addresses)
        return {
            row: bytes(message)
            for part in self.served.parts
            for row, message in zip(rows_of(part.spans).tolist(), part.buffers, strict=True)
        }

    def wrong_values(self, addresses, ranges, found):
        cells = np.concatenate([np.arange(*pair) for pair in np.reshape(ranges, (-1, 2))])
        return [
            addresses[row]
            for row, values in found.items()
            if values.tobytes() != self.fields[addresses[row]].values[cells].tobytes()
        ]

    def check_values(self, addresses, ranges):
        found = self.values(addresses, ranges)
        assert sorted(found) == list(range(len(addresses)))
        assert self.wrong_values(addresses, ranges, found) == []

    def check_messages(self, addresses):
        expected = {row: self.fields[address].message for row, address in enumerate(addresses)}
        assert self.messages(addresses) == expected
