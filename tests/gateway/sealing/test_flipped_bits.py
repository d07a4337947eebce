"""A bit that flips at any stage of sealing, merging or repair never reaches a shard."""

import shutil
from collections import defaultdict
from pathlib import Path

import pytest

from cubelake import sealed
from cubelake.node.shards.file import Shard, count_blocks, mark_of
from tests.gateway.sealing.test_on_a_cluster import files, node
from tests.lake import Simulation, eventually, is_mended, total

SETTINGS = {"sealing": True, "seal_after": 3600, "scrub_pause": 0.5, "repair_after": 3600}
WRITING = ["put", "sent-head", "draft"]
FETCHING = ["served", "served-head"]
BUILDING = ["scratch", "proven", "memory", "proven-memory", "window"]


class Site:
    def __init__(self, make_cluster, tmp_path, monkeypatch, **settings):
        self.armed = tmp_path / "hooks" / "armed"
        self.armed.mkdir(parents=True)
        shutil.copy(Path(__file__).with_name("flipping.py"), tmp_path / "hooks/sitecustomize.py")
        monkeypatch.setenv("PYTHONPATH", str(self.armed.parent), prepend=":")
        self.cluster = make_cluster(nodes=4, settings=SETTINGS | settings)
        self.lake, self.run, self.days = self.cluster.connect(), Simulation(nside=16), 0

    def write(self, days):
        self.lake.ingest(self.run.steps(range(self.days, self.days + days), ["2t"]))
        self.days += days

    def arm(self, stage):
        (seed := self.armed.with_name("seed")).write_text(f"{stage} {self.days}")
        seed.rename(self.armed / stage)

    def check(self):
        eventually(lambda: not list(self.armed.iterdir()) and is_mended(self.lake))
        messages = self.lake.download(self.run.request(range(self.days), ["2t"])).messages()
        assert list(map(bytes, messages)) == list(map(self.run.field, range(self.days)))
        assert not files(self.cluster, "*.data")
        stripes = defaultdict(dict)
        for path in files(self.cluster):
            shard = Shard(path, int(path.stem))
            body, sound = shard.read_run(0, count_blocks(info := shard.info))
            assert sound.all() and mark_of(shard.head()) == info.mark
            code = sealed.Code(info.data_shards, info.parity_shards)
            stripes[info.stripe, code][info.index] = bytes(body)
        for (_, code), shards in stripes.items():
            bodies = [shards[index] for index in range(code.data + code.spare)]
            assert list(map(bytes, code.parity(bodies[: code.data]))) == bodies[code.data :]


@pytest.fixture
def site(make_cluster, tmp_path, monkeypatch):
    return Site(make_cluster, tmp_path, monkeypatch)


def test_in_sealing(site):
    for stage in "source", "read-ahead", *BUILDING, *WRITING:
        site.write(32)
        site.arm(stage)
        site.lake.seal()
        site.check()


def test_in_merging(make_cluster, tmp_path, monkeypatch):
    site = Site(make_cluster, tmp_path, monkeypatch, abandon_after=3, volume_bytes=800_000)
    site.write(32)
    site.lake.seal()
    for stage in *FETCHING, *BUILDING, *WRITING:
        site.arm(f"{stage} in a merge")
        site.write(32)
        site.lake.seal()
        eventually(lambda: len(files(site.cluster)) == 4)
        site.check()
    assert total(site.lake, "merged_bytes")


def test_in_changing_the_code(site):
    site.write(32)
    site.lake.seal()
    for stage, shards in zip([*FETCHING, *BUILDING], [3, 4, 3, 4, 3, 4, 3], strict=True):
        site.arm(stage)
        site.lake.drain(node(4), drain=shards == 3)
        eventually(lambda shards=shards: len(files(site.cluster)) == shards)
        site.check()
    assert total(site.lake, "recoded_bytes")


def test_in_repair(site):
    site.write(32)
    site.lake.seal()
    before = {path: path.read_bytes() for path in files(site.cluster)}
    for at, stage in enumerate([*FETCHING, *WRITING]):
        site.arm(stage)
        (lost := list(before)[at % len(before)]).unlink()
        eventually(lost.exists)
        end = Shard(lost, int(lost.stem)).end  # Its apron follows once it is in place.
        assert lost.read_bytes()[:end] == before[lost][:end]
        eventually(lambda lost=lost: lost.stat().st_size >= len(before[lost]))
        assert lost.read_bytes() == before[lost]
        site.check()
