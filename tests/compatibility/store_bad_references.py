"""A lake of format 4 with fields whose reference value is NaN or infinite.

`python -m tests.compatibility.store_bad_references` was run once with 238e1e2e installed.
"""

import tarfile
import tempfile

from cubelake.grib.messages.sections import only_field
from cubelake.local import LocalCluster
from tests import gribs
from tests.compatibility.store_a_cluster import FAR, PLACEHOLDER, STORED, without_owner

ARCHIVE = "238e1e2e-bad-references"
PACKINGS = {"grid_simple": 0, "grid_ccsds": 0.3}  # and the share of cells that are missing
BAD = {2: "7fc00000", 4: "ff800000"}  # by day. The other days count from a real 0.
DAYS = range(1, 21)


def message(packing, day):
    keys = {"dataDate": 20200100 + day}
    made = bytearray(gribs.message(keys, packing=packing, missing=PACKINGS[packing], seed=day))
    only_field(made).representation[11:15] = bytes.fromhex(BAD.get(day, "00000000"))
    return bytes(made)


def save(lake, state):
    for packing in PACKINGS:
        messages, case = [message(packing, day) for day in DAYS], f"{state}_{packing}"
        lake.ingest(messages, "kestrel", expires=FAR, stream=case, set={"case": case})


def main():
    with tempfile.TemporaryDirectory() as scratch:
        with LocalCluster(scratch).up(sites=["kestrel"], nodes=5) as cluster:
            save(lake := cluster.connect(), "sealed")
            lake.seal()
            save(lake, "copy")
        folder, config = cluster.folder, cluster.config_path
        config.write_text(config.read_text().replace(str(folder), PLACEHOLDER))
        with tarfile.open(STORED / f"{ARCHIVE}.tar.xz", "w:xz") as archive:
            for name in ("lake.yaml", "data"):
                archive.add(folder / name, name, filter=without_owner)


if __name__ == "__main__":
    main()
