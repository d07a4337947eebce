"""Starting, stopping, repairing and draining, with whatever the lake holds by then."""

import shutil
from functools import partial

from benchmarks.everything import samples
from benchmarks.everything.rig import Rig, cubelake, once, timed, wait_until
from benchmarks.everything.writing import SITE, read_back


def operations(rig: Rig) -> None:
    cluster, run, count = rig.cluster, samples.healpix(16), 40_000
    rig.lake.ingest(run.fields(count), stream="kept", set={"case": "kept"})
    timed("cubelake --help", partial(cubelake, "--help"))
    timed("status, command", partial(rig.command, "status"), runs=3)
    timed("status, python", rig.lake.status)
    once("down, command", partial(rig.command, "down"))
    once("up again, command", partial(rig.command, "up", "--detach"))
    rig.lake = cluster.connect()

    def nodes() -> dict[str, dict]:
        return {node["name"]: node for node in rig.lake.status()["nodes"]}

    gateway = cluster.names(SITE, "gateway")[0]
    cluster.kill(gateway)
    once("Restart a gateway", partial(cluster.start, gateway))
    rig.await_sealing()
    fullest = max(nodes().values(), key=lambda node: node["volumes"])
    name, kept = fullest["name"], cluster.data(fullest["name"])

    def stored() -> int:
        return int(nodes()[name]["used_bytes"]) if nodes()[name]["up"] else 0

    def is_whole() -> bool:
        seen = rig.lake.status()
        return not seen["missing_copies"] and seen["repairs_waiting"] == seen["repairs_sweeping"]

    def refill() -> None:
        cluster.start(name)
        wait_until(lambda: stored() > 0.9 * size and is_whole())  # A volume may move meanwhile.

    cluster.kill(name)
    size = stored()
    shutil.rmtree(kept)
    what = f"a node of {size / 1e6:,.0f} MB in {fullest['volumes']} volumes"
    once(f"Refill {what}", refill)

    def drain() -> None:
        rig.lake.drain(name)
        wait_until(lambda: not nodes()[name]["volumes"])

    once(f"Drain {what}", drain)
    cluster.stop(name)
    read_back(rig, "after all that", "kept", run, count)
