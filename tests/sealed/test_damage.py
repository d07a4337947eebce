"""Damage costs a rebuild from parity, or the fields. It never reaches an answer."""

import os

import numpy as np
import pytest

from cubelake import sealed
from cubelake.kernel import sheets
from cubelake.model.arrays import aranges
from cubelake.model.slices import expand
from cubelake.sealed.head import Head, lay_out
from cubelake.sealed.write.scratch import Scratch
from tests import gribs
from tests.kernel.fields import encode, patchwork, random_ranges, with_holes
from tests.sealed.volumes import NUMBER, Site, build, field_of

CELLS = 6000


class Repairing(Site):
    """Knows which shard is damaged, as a node does from the shards' own checksums."""

    suspect = 0

    def fetch(self, wants):
        found, asked = [], [*self.asked, wants]
        for want in wants:
            self.lost = {self.suspect} if want[3] and self.code.spare else set()
            found.append(super().fetch(want[None] * [1, 1, 1, 0]))
        self.asked = asked
        return b"".join(found)


@pytest.fixture(scope="module")
def fields():
    rng = np.random.default_rng(0)
    made = [
        [encode(shape(patchwork(rng, CELLS, bits)), bits=bits, ccsds=ccsds) for _ in range(6)]
        for bits, ccsds, shape in [
            (16, (14, 32, 128), np.array),
            (22, (14, 32, 16), np.array),
            (12, (14, 32, 128), lambda values: with_holes(rng, values)),
            (11, None, lambda values: with_holes(rng, values)),
        ]
    ]
    return {(0, at): made[at // 60][at % 6] for at in range(240)}


def some_read(rng):
    first = int(rng.integers(240))
    positions = range(240) if rng.random() < 0.4 else range(first, min(240, first + 3))
    ranges = [[0, CELLS], [first, first + 1], random_ranges(rng, CELLS)][rng.integers(3)]
    return [(0, at) for at in positions], ranges


def spoil(rng, data, most):
    for at in rng.integers(len(data), size=rng.integers(1, most + 1)).tolist():
        length = min(int(rng.choice([1, 1, 700])), len(data) - at)
        data[at : at + length] = bytes(length) if rng.random() < 0.3 else rng.bytes(length)


@pytest.mark.parametrize("spare", [0, 1])
def test_damaged_shards(tmp_path, fields, spare):
    rng, noticed = np.random.default_rng(spare), 0
    site = Repairing(tmp_path, fields, sealed.Code(3, spare))
    sound = [bytes(shard) for shard in site.shards]
    for _ in range(60):
        site.shards = [bytearray(shard) for shard in sound]
        spoil(rng, site.shards[damaged := rng.integers(3)], 30)
        site.hold(int(rng.integers(3)))
        site.suspect, site.asked = int(damaged), []
        addresses, ranges = some_read(rng)
        if spare:
            site.check_values(addresses, ranges)
            site.check_messages(addresses)
        else:
            found = site.values(addresses, ranges)
            assert site.wrong_values(addresses, ranges, found) == []
            assert sorted([*found, *expand(site.served.damaged).row]) == list(range(len(addresses)))
            found = site.messages(addresses)
            assert all(fields[addresses[row]].message == own for row, own in found.items())
            assert sorted([*found, *expand(site.served.damaged).row]) == list(range(len(addresses)))
        noticed += any(wants[:, 3].any() for wants in site.asked)
    assert noticed > 20


def test_every_byte_of_a_body_is_checked_or_harmless(tmp_path):
    fields = {(0, at): field_of(gribs.message(packing="grid_ccsds", seed=at)) for at in range(2)}
    site = Site(tmp_path, fields)
    body, unnoticed = lay_out(Head.decode(site.head)), []
    for at in range(site.volumes[NUMBER].length):
        site.shards[0][at] ^= 1 << at % 8
        site.hold(0)
        found = site.messages(list(fields))
        assert all(fields[0, row].message == own for row, own in found.items())
        unnoticed += [at] * (len(found) == 2)
        site.shards[0][at] ^= 1 << at % 8
    # A read of all rows does not use the tables of runs.
    assert unnoticed == aranges(body.table_starts, body.table_lengths).tolist()


def test_a_shard_that_is_cut_short_is_rebuilt(tmp_path, fields):
    site = Repairing(tmp_path, fields, sealed.Code(2, 1))
    site.file.truncate(site.volumes[NUMBER].offset + 1000)
    site.check_values(list(fields), [0, CELLS])
    site.check_messages([(0, 100)])


def test_another_volumes_bytes_do_not_pass(tmp_path, fields):
    (tmp_path / "other").mkdir()
    one = Site(tmp_path, {(0, 0): fields[0, 0], (1, 0): fields[0, 1]})
    other = Site(tmp_path / "other", {(0, 0): fields[0, 1], (1, 0): fields[0, 0]})
    one.shards = other.shards
    one.hold(0)
    assert not one.values([(0, 0)], [0, 1])


def test_records_that_make_no_sense_stay_within_their_buffers(tmp_path, fields):
    """Their checksums are made right, as only a fault in the sealer's memory could."""
    from google_crc32c import extend

    rng, site, answered = np.random.default_rng(3), Site(tmp_path, fields), 0
    head, sound = Head.decode(site.head), bytes(site.shards[0])
    for _ in range(40):
        body = site.shards[0] = bytearray(sound)
        for chunk, (at, length) in enumerate(
            zip(lay_out(head)[0], head.chunk_lengths, strict=True)
        ):
            end, run = at + length, 0
            while at < end and any(body[at : min(at + 8, end)]):  # Then comes only padding.
                stop = at + 8 + int.from_bytes(body[at + 4 : at + 8], "little")
                if rng.random() < 0.02:
                    spoil(rng, memoryview(body)[at + 9 : stop], 2)
                place = (chunk * sheets.MOST_ROWS + run).to_bytes(8, "little")
                checksum = ~extend(~head.seed & 0xFFFFFFFF, place + body[at + 4 : stop])
                body[at : at + 4] = (checksum & 0xFFFFFFFF).to_bytes(4, "little")
                at, run = stop, run + 1
        site.hold(0)
        addresses, ranges = some_read(rng)
        answered += bool(site.values(addresses, ranges))
        found = site.messages(addresses)
        assert all(fields[addresses[row]].message == own for row, own in found.items())
    assert answered > 10


def test_a_damaged_head_is_refused(tmp_path, fields):
    head = Site(tmp_path, {(0, 0): fields[0, 0]}).head
    for at in range(len(head)):
        for spoilt in (head[:at], head[:at] + bytes([head[at] ^ 4]) + head[at + 1 :]):
            with pytest.raises(sealed.BadHead):
                sealed.Sealed(spoilt)


@pytest.mark.parametrize("seed", range(25))
def test_a_damaged_field_is_not_sealed(tmp_path, fields, seed):
    rng = np.random.default_rng(seed)
    some = {(0, at): fields[0, 239 - 40 * at] for at in range(6)}
    some[1, 0] = field_of(gribs.message(packing="grid_jpeg"))
    victim = seed % len(some)

    def flip(shelf):
        _, offset, length, *_ = shelf.places[victim]
        at = offset + int(rng.integers(length + 8))  # or in its index's header
        shelf.file.seek(at)
        shelf.overwrite(at, bytes([shelf.file.read(1)[0] ^ 1 << seed % 8]))

    with open(tmp_path / "scratch", "w+b") as scratch, pytest.raises(sealed.Unsealable) as raised:
        build(tmp_path, some, scratch, flip)
    assert raised.value.fields.tolist() == [victim]


def test_nothing_is_sealed_from_a_scratch_file_that_spoils_a_write(tmp_path, fields, monkeypatch):
    append, writes = Scratch.append, []

    def faulty(scratch, data, **where):
        writes.append(start := append(scratch, data, **where))
        if len(writes) == victim:
            os.pwrite(scratch.fd, bytes([data[len(data) // 2] ^ 1]), start + len(data) // 2)
        return start

    monkeypatch.setattr(Scratch, "append", faulty)
    for victim in (1, 2, 3, 4):  # chunks, tables, digests and frames  # noqa: B007
        writes.clear()
        with open(tmp_path / "scratch", "w+b") as scratch, pytest.raises(OSError, match="scratch"):
            built = build(tmp_path, {(0, at): fields[0, at] for at in range(60)}, scratch)
            built.read(0, built.length)


@pytest.mark.parametrize("piece", [[0, -1, 1, 1], [0, 0, -1, 1], [0, 0, 2, 0], [0, 0, 2, 1 << 40]])
def test_pieces_that_make_no_sense_are_refused(tmp_path, fields, piece):
    site = Site(tmp_path, {(0, 0): fields[0, 0]})
    with pytest.raises(ValueError, match="out of range"):
        next(sealed.values(site.volumes, np.array([[NUMBER, *piece, 0]]), np.array([[0, 1]])))
