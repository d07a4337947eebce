"""Shards that were kept aside come back as the GRIB that they were made of."""

import os

import numpy as np
import pytest
import xxhash

from cubelake import sealed
from cubelake.node.calls import ShardInfo
from cubelake.node.shards import file
from cubelake.node.storage import saving
from tests.node.bench import varied_fields
from tests.sealed.volumes import build, shards_of

STRIPE, COUNT = 7, 60


def write_stripe(folder, code, seed=0):
    """Each shard on a disk of its own, kept aside. Returns their paths, and the messages."""
    folder.mkdir()
    fields = varied_fields(np.random.default_rng(seed), COUNT, cells=12_000)
    with open(folder / "scratch", "w+b") as scratch:
        built = build(folder, {divmod(n, 20): one for n, one in enumerate(fields)}, scratch)
        bodies = shards_of(built, code)
    messages, paths = [one.message for one in fields], []
    mark, size = xxhash.xxh3_64_intdigest(built.head) >> 1, sum(map(len, messages))
    for index, body in enumerate(bodies):
        info = ShardInfo(
            STRIPE, index, code.data, code.spare, len(body), mark, [], [1], 0, COUNT, size
        )
        paths.append(folder / str(index) / "aside" / f"1-{STRIPE}-unnamed-ab" / f"{STRIPE}.shard")
        paths[-1].parent.mkdir(parents=True)
        paths[-1].write_bytes(
            file.header_of(info, built.head) + body + file.checksums(info, 0, body)
        )
    return paths, messages


def spoil(path, block):
    at = file.Shard(path, STRIPE).body_at + block * file.BLOCK
    with path.open("r+b") as shard:
        shard.seek(at)
        shard.write(b"rot!" * 1000)


def save(tmp_path, own, *elsewhere):
    saved = saving.save_aside(own.parents[2], tmp_path / "out", [tmp_path / e for e in elsewhere])
    return saved, b"".join(path.read_bytes() for path in (tmp_path / "out").iterdir())


@pytest.mark.parametrize(("data", "spare"), [(1, 2), (2, 2), (4, 2)])
def test_any_shards_that_suffice_give_every_message(tmp_path, monkeypatch, data, spare):
    monkeypatch.setattr(saving, "BATCH_BYTES", 200_000)
    paths, messages = write_stripe(tmp_path / "site", sealed.Code(data, spare))
    paths[0].unlink()
    paths[1].write_bytes(b"no header")
    assert save(tmp_path, paths[-1], "site") == (saving.Saved(COUNT), b"".join(messages))


def test_damage_in_every_shard_is_made_up_block_by_block(tmp_path):
    paths, messages = write_stripe(tmp_path / "site", sealed.Code(2, 1))
    for block, path in enumerate(paths):
        spoil(path, block)
    assert save(tmp_path, paths[0], "site") == (saving.Saved(COUNT), b"".join(messages))


def test_fields_that_are_past_repair_are_counted_and_left_out(tmp_path):
    paths, messages = write_stripe(tmp_path / "site", sealed.Code(2, 1))
    for path in paths[:2]:
        spoil(path, 1)
    saved, grib = save(tmp_path, paths[0], "site")
    intact = [message for message in messages if message in grib]
    assert 0 < saved.fields == len(intact) < COUNT and grib == b"".join(intact)
    assert saved.shortfalls == [f"{COUNT - saved.fields} of stripe 7's fields are damaged"]


def test_shards_of_another_history_do_not_count(tmp_path):
    paths, _ = write_stripe(tmp_path / "site", sealed.Code(2, 2))
    write_stripe(tmp_path / "other", sealed.Code(2, 2), seed=1)
    saved, grib = save(tmp_path, paths[0], "other")
    assert (saved.shortfalls, grib) == (["stripe 7 needs 2 shards, and has 1 here"], b"")


def fail_reads(monkeypatch, path):
    read = file.read_range

    def failing(fd, *arguments, **options):
        is_bad = os.path.samestat(os.fstat(fd), path.stat())
        return None if is_bad else read(fd, *arguments, **options)

    monkeypatch.setattr(file, "read_range", failing)


def test_another_disks_unreadable_shard_is_passed_over(tmp_path, monkeypatch):
    paths, messages = write_stripe(tmp_path / "site", sealed.Code(2, 2))
    fail_reads(monkeypatch, paths[1])
    assert save(tmp_path, paths[0], "site") == (saving.Saved(COUNT), b"".join(messages))


def test_another_history_does_not_stand_in_for_an_unreadable_shard(tmp_path, monkeypatch):
    paths, _ = write_stripe(tmp_path / "site", sealed.Code(2, 2))
    write_stripe(tmp_path / "other", sealed.Code(2, 2), seed=1)
    fail_reads(monkeypatch, paths[0])
    saved, grib = save(tmp_path, paths[0], "other")
    assert (saved.shortfalls, grib) == (["no shard of stripe 7 can be opened"], b"")
