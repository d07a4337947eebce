"""The digests and frames of tiny fields would take more room than their values."""

from datetime import datetime, timedelta

import numpy as np
import pytest
import xxhash

from cubelake import sealed
from cubelake.grib.writer import FieldWriter
from cubelake.sealed import alike, notes
from tests.sealed.test_merging import Merge, fresh, whole
from tests.sealed.volumes import FORM, NUMBER, Site, field_of

WRITER = FieldWriter("tas", {"Ni": 2, "Nj": 1}, {"model": "m"}, units="K")


def tiny(days):
    dice, fields = np.random.default_rng(days.start), {}
    for at, day in enumerate(days):
        values = np.where([0, day % 7 == 0], np.nan, dice.normal(280, 5, 2)).astype(np.float32)
        fields[0, at] = field_of(WRITER.field(values, datetime(2000, 1, 1) + timedelta(day)))
    return fields


def check_digests(site):
    (part,) = site.serve(sealed.digests, list(site.fields)).parts
    messages = (field.message for field in site.fields.values())
    assert b"".join(part.buffers) == b"".join(map(xxhash.xxh3_128_digest, messages))


def noted_bytes(site):
    head = site.volumes[NUMBER].head
    return (head.digest_notes["length"].sum() + head.frame_notes["length"].sum()) / len(site.fields)


@pytest.mark.parametrize("seed", range(5))
def test_any_strings_come_back(seed):
    dice = np.random.default_rng(seed)
    drawn = [dice.bytes(dice.integers(40)) for _ in range(dice.integers(1, 600))]
    for strings in drawn, drawn[:1] * 3, [b""]:
        which = dice.integers(len(strings), size=9)
        assert alike.unpack(alike.pack(strings)) == strings
        assert alike.unpack(alike.pack(strings), which) == [strings[at] for at in which]


def test_a_tiny_field_keeps_its_whole_digest_in_fewer_bytes(tmp_path):
    site = Site(tmp_path, tiny(range(700)))
    assert noted_bytes(site) < 12
    site.check_messages(list(site.fields))
    values_end = int(site.volumes[NUMBER].note_starts[0])
    site.shards[0][:values_end] = bytes(values_end)
    site.hold(0)
    assert site.messages(list(site.fields)) == {}
    check_digests(site)  # A lost field is still recognised when it is sent again.


def test_a_damaged_note_gives_no_digest(tmp_path):
    site = Site(tmp_path, tiny(range(100)))
    (note,) = notes.notes_of(site.volumes, NUMBER, notes.DIGESTS)
    site.shards[0][note.start + note.length - 9] ^= 1
    site.hold(0)
    served = site.serve(sealed.digests, list(site.fields))
    assert not served.parts and len(served.damaged)


@pytest.mark.parametrize("form", ["cubes"], indirect=True)
def test_they_merge_with_notes_of_format_4_and_stay_small(tmp_path, monkeypatch, form):
    olds = {}
    for number, days in enumerate([range(40), range(40, 700), range(700, 1500)], 11):
        monkeypatch.setitem(FORM, "packed_notes", number > 11)
        olds[number] = Site(fresh(tmp_path), tiny(days))
    assert olds[11].volumes[NUMBER].head.digest_notes["length"].tolist() == [40 * 16]
    site = Merge(tmp_path, olds, whole(olds)).site
    site.check_messages(list(site.fields))
    check_digests(site)
    assert noted_bytes(site) < 14
