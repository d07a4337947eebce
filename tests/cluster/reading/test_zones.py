"""No read of a sound site asks a second machine for a chunk, whenever its stripes were sealed."""

import os

import numpy as np
import pytest

from cubelake.bench.load import numbered_archives
from cubelake.bench.workload.oracle import Oracle
from cubelake.node.shards.file import Shard
from tests.lake import eventually, is_mended

DAYS = 64


class Site:
    def __init__(self, cluster, archive):
        self.cluster, self.lake, self._oracle = cluster, cluster.connect(), Oracle(archive)
        self._request, atlas = archive.request(), self._oracle.atlas()
        days, rng = [archive.date(day) for day in range(DAYS)], np.random.default_rng(0)
        self.lake.ingest(b"".join(one for day in days for one in archive.step("icon", day)))
        self._places = [atlas.point_near(cell, rng) for cell in range(0, archive.cells, 31)]
        self._places += [atlas.basin(cells, rng) for cells in (3, 40, 250) for _ in range(5)]
        self._unsealed = self._read()
        self.lake.seal()

    def _read(self):
        answers = (self.lake.extract(self._request, feature=one.feature) for one in self._places)
        return [[series.values.tobytes() for series in answer.series()] for answer in answers]

    def asks_a_neighbour(self):
        before = self._settled()
        assert self._read() == self._unsealed
        return self._settled() > before

    def _settled(self):
        seen = [-1]

        def is_steady():
            nodes = self.lake.status()["nodes"]
            seen.append(sum(disk["counters"].get("shard_read_bytes", 0) for disk in nodes))
            return len(set(seen[-12:])) == 1

        eventually(is_steady)
        return seen[-1]

    def aprons(self):
        for path in sorted((self.cluster.folder / "data").rglob("*.shard")):
            if (at := Shard(path, int(path.stem)).apron_at) < path.stat().st_size:
                yield path, at


@pytest.fixture(scope="module")
def site(make_module_cluster):
    shape = {"nside": 16, "packing": "noisy-16", "models": ("icon",), "params": ("2t", "10u")}
    (archive,) = numbered_archives(1, most_days=DAYS, **shape)
    settings = {"sealing": True, "heartbeat": 0.2}
    return Site(make_module_cluster(nodes=6, settings=settings), archive)


def test_new_stripes_need_no_neighbour(site):
    assert list(site.aprons()) and not site.asks_a_neighbour()


@pytest.mark.parametrize("harm", ["damaged", "lost"])
def test_an_apron_is_written_anew_once_a_read_has_missed_it(site, harm):
    site.cluster.down()
    sound = {path: path.read_bytes() for path, _ in site.aprons()}
    for path, at in list(site.aprons()):
        os.truncate(path, at)
        os.truncate(path, at if harm == "lost" else len(sound[path]))
    site.cluster.up()
    assert site.asks_a_neighbour()
    eventually(lambda: not site.asks_a_neighbour())
    assert all(path.read_bytes() == content for path, content in sound.items())


def test_a_rebuilt_shard_has_its_apron(site):
    path, _ = next(site.aprons())
    site.cluster.down()
    sound = path.read_bytes()
    path.unlink()
    site.cluster.up()
    eventually(lambda: is_mended(site.lake) and path.exists() and path.read_bytes() == sound)
