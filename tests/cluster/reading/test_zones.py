"""No read of a sound site asks a second machine for a chunk, whenever its stripes were sealed."""

import os
from itertools import cycle

import numpy as np
import pytest

from cubelake.bench.load import numbered_archives
from cubelake.bench.workload.oracle import Oracle
from cubelake.node.shards.file import Shard
from tests.hooked import PatientCluster
from tests.lake import eventually, is_mended, total

DAYS = 64
SETTINGS = {"sealing": True, "heartbeat": 0.2}


class Site:
    def __init__(self, cluster, archive, days=DAYS):
        self.cluster, self.lake, self._oracle = cluster, cluster.connect(), Oracle(archive)
        self._request, atlas = archive.request(), self._oracle.atlas()
        days, rng = [archive.date(day) for day in range(days)], np.random.default_rng(0)
        self.lake.ingest(b"".join(one for day in days for one in archive.step("icon", day)))
        self._places = [atlas.point_near(cell, rng) for cell in range(0, archive.cells, 31)]
        sizes = [cells for cells in (3, 40, 250) if cells <= archive.cells // 12]
        self._places += [atlas.basin(cells, rng) for cells in sizes for _ in range(5)]
        self._unsealed = self._read()
        self.lake.seal()

    def _read(self):
        answers = (self.lake.extract(self._request, feature=one.feature) for one in self._places)
        return [[series.values.tobytes() for series in answer.series()] for answer in answers]

    def asks_a_neighbour(self):
        before = total(self.lake, "shard_read_bytes")
        assert self._read() == self._unsealed
        return total(self.lake, "shard_read_bytes") > before

    def aprons(self):
        for path in sorted((self.cluster.folder / "data").rglob("*.shard")):
            if (at := Shard(path, int(path.stem)).apron_at) < path.stat().st_size:
                yield path, at


def site_on(cluster):
    shape = {"nside": 16, "packing": "noisy-16", "models": ("icon",), "params": ("2t", "10u")}
    (archive,) = numbered_archives(1, most_days=DAYS, **shape)
    return Site(cluster, archive)


@pytest.fixture(scope="module")
def site(make_module_cluster):
    """Only a read can have an apron written here, since the scrub makes no second pass."""
    settings = SETTINGS | {"scrub_pause": 3600}
    return site_on(make_module_cluster(PatientCluster, nodes=6, settings=settings))


@pytest.fixture(scope="module")
def scrubbed(make_module_cluster):
    return site_on(make_module_cluster(nodes=6, settings=SETTINGS))


def test_new_stripes_need_no_neighbour(site):
    assert list(site.aprons()) and not site.asks_a_neighbour()


def test_nor_do_stripes_whose_chunks_are_longer_than_their_shards(make_cluster):
    shape = {"nside": 4, "packing": "noisy-16", "models": ("icon",), "params": ("2t",)}
    (archive,) = numbered_archives(1, most_days=3, **shape)
    site = Site(make_cluster(PatientCluster, nodes=8, settings=SETTINGS), archive, 3)
    shards = [Shard(path, int(path.stem)) for path, _ in site.aprons()]
    assert any(shard.apron_bytes > shard.info.length for shard in shards)
    assert not site.asks_a_neighbour()


@pytest.mark.parametrize("harm", ["damaged", "lost"])
def test_an_apron_is_written_anew_once_a_read_has_missed_it(site, harm):
    sound = {path: path.read_bytes() for path, _ in site.aprons()}
    if harm == "lost":
        site.cluster.down()
    for path, at in list(site.aprons()):
        os.truncate(path, at if harm == "damaged" else Shard(path, int(path.stem)).end)
        if harm == "damaged":
            os.truncate(path, len(sound[path]))
    if harm == "lost":
        site.cluster.up()
    assert site.asks_a_neighbour()
    eventually(lambda: not site.asks_a_neighbour())
    assert all(path.read_bytes() == content for path, content in sound.items())


def test_the_scrub_mends_whatever_follows_a_shards_checksums(scrubbed):
    scrubbed.cluster.down()
    sound = {
        path: path.read_bytes() for path in (scrubbed.cluster.folder / "data").rglob("*.shard")
    }
    harms = cycle(
        [
            lambda content, at: content[:-1],
            lambda content, at: content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :],
            lambda content, at: content[: at - 1] + b"!" + content[at:],
        ]
    )
    aprons = dict(scrubbed.aprons())
    for path, content in sound.items():
        path.write_bytes(next(harms)(content, aprons[path]) if path in aprons else content + b"!")
    scrubbed.cluster.up()
    eventually(lambda: all(path.read_bytes() == content for path, content in sound.items()))
    eventually(lambda: is_mended(scrubbed.lake))


def test_a_rebuilt_shard_has_its_apron(scrubbed):
    path, _ = next(scrubbed.aprons())
    scrubbed.cluster.down()
    sound = path.read_bytes()
    path.unlink()
    scrubbed.cluster.up()
    eventually(lambda: is_mended(scrubbed.lake) and path.exists() and path.read_bytes() == sound)
