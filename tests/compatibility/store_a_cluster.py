"""Stores a small cluster, for later releases to read.

Run `python -m tests.compatibility.store_a_cluster` once for each release, with its
name, and never replace the file of one that is out.
"""

import hashlib
import json
import sys
import tarfile
import tempfile
from datetime import UTC, datetime
from pathlib import Path

import cubelake
from cubelake import grib
from cubelake.local import LocalCluster
from tests import gribs
from tests.lake import Simulation, counter, eventually

STORED = Path(__file__).parent / "stored"
SITE, CURSOR, PLACEHOLDER = "kestrel", "reader", "/LAKE"
RUN = Simulation()
FAR, FARTHER = datetime(2500, 1, 1, tzinfo=UTC), datetime(2600, 1, 1, tzinfo=UTC)
EXPIRED_DAYS = (0, 1, 2, 28)


def digest(content):
    return hashlib.sha256(content).hexdigest()[:16]


def ingest(lake, messages, **terms):
    lake.ingest(b"".join(messages), expires=FAR, **terms)
    return messages


def days(numbers, params=("2t", "msl")):
    return [RUN.field(day, param) for day in numbers for param in params]


def let_expire(lake, numbers):
    lake.ingest(days(numbers), stream="climate", expires="3s")
    eventually(lambda: not list(lake.keys(RUN.request(numbers))))


def write_before_checkpoint(lake):
    let_expire(lake, EXPIRED_DAYS[:-1])
    live = ingest(lake, days(range(3, 24)), stream="climate")
    kinds = [
        {"edition": 1, "missing": 0.2},
        {"packing": "grid_ccsds", "missing": 0.2},
        {"packing": "grid_complex"},
        {"packing": "grid_ieee", "bits": 32},
        {"grid": "healpix_ring", "bits": 12},
    ]
    forecast = [gribs.message({"step": 6 * n}, seed=n, **kind) for n, kind in enumerate(kinds)]
    live += ingest(lake, forecast, stream="forecast")
    next(lake.subscribe("forecast", cursor=CURSOR)).ack()
    return live


def write_after_checkpoint(lake):
    live = ingest(lake, days(range(24, 27)), stream="climate")
    for part, message in enumerate(parts := days([27])):
        with lake.step(stream="climate", part=part, of=2, expires=FAR) as step:
            step.put(message)
    let_expire(lake, EXPIRED_DAYS[-1:])
    live += parts + ingest(lake, days([5], ["10u"]))
    live += ingest(lake, days([4], ["10u"]))  # earlier, so in a side stream
    lake.extend("forecast", FARTHER)
    list(lake.subscribe("climate", cursor=CURSOR, timeout=0))[9].ack()
    lake.revoke(subject="former-analyst")
    return live


def fill(cluster):
    """Returns the messages that stay readable."""
    lake, nodes = cluster.connect(), cluster.names(role="node")
    live = write_before_checkpoint(lake)
    written = lake.status()["catalog"]["index"]
    cluster.stop(nodes[0])  # A node's restart brings on a checkpoint.
    cluster.start(nodes[0])
    eventually(lambda: lake.status()["catalog"]["checkpoint"] >= written)
    live += write_after_checkpoint(lake)
    eventually(lambda: sum(counter(lake, node, "series_bytes") > 0 for node in nodes) >= 3)
    eventually(lambda: not any(counter(lake, node, "series_backlog") for node in nodes))
    catalog = lake.status()["catalog"]
    assert written <= catalog["checkpoint"] < catalog["index"]
    return live


def history(lake):
    """Each stream's events and expiries, and where its cursor stands."""
    found = {}
    for stream in lake.ls().sites[0].streams:
        events = lake.subscribe(stream.name, after=0, timeout=0)
        found[stream.name] = {
            "events": [[event.sequence, event.expired, event.key] for event in events],
            "first_expiry": stream.first_expiry,
            "resumes_at": next(lake.subscribe(stream.name, cursor=CURSOR)).sequence,
        }
    return found


def expectations(lake, live):
    """Digests are of what was sent, and of ecCodes' values for it."""
    sent = {digest(message): message for message in live}
    fields = []
    for key in lake.keys({}):
        message = sent.pop(digest(bytes(lake.download(key))))
        values = grib.decode(message).tobytes()
        fields.append({"key": key, "message": digest(message), "values": digest(values)})
    assert not sent
    return {"fields": fields, "streams": history(lake)}


def without_owner(entry):
    transient = Path(entry.name).name in ("ballast", "lock", "reserve-for-catalog")
    return (
        None if transient else entry.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)
    )


def archive(cluster, name, expected):
    folder, config, target = cluster.folder, cluster.config_path, STORED / f"{name}.tar.xz"
    config.write_text(config.read_text().replace(str(folder), PLACEHOLDER))
    (folder / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(target, "w:xz") as stored:
        for part in ("lake.yaml", "data", "expected.json"):
            stored.add(folder / part, part, filter=without_owner)
    print(f"Wrote {target}: {target.stat().st_size:,} bytes, {len(expected['fields'])} fields")


def main(release):
    with tempfile.TemporaryDirectory() as scratch:
        with LocalCluster(scratch).up(sites=[SITE], gateways=1, nodes=5) as cluster:
            live = fill(cluster)
            expected = expectations(cubelake.connect(cluster), live)
        archive(cluster, release, expected)


if __name__ == "__main__":
    main(sys.argv[1])
