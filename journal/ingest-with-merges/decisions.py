"""The CPU of each decision that a gateway makes for ingest and sealing, at 60 machines of 14 disks.

PYTHONPATH=. python journal/ingest-with-merges/decisions.py
"""

import time

from msgspec.structs import replace

from cubelake.config import NodeConfig
from cubelake.gateway.ingest.placing.volumes import OpenVolume, Volumes
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.host.process import Failures
from cubelake.node.calls import Vitals
from tests.gateway.placement.paper_site import VOLUME, PaperSite, report

site = PaperSite(0)
for machine in range(60):
    for disk in range(14):
        name, free = f"m{machine}-{disk}", 6 * 10**12 if disk >= 12 else 10**13
        node = site.nodes.add(NodeConfig(name=name, host=f"m{machine}", port=0, data=""))
        node.domain, node.is_flash, node.up = f"m{machine}", disk >= 12, True
        node.vitals = Vitals(1, 0.0, free, 0, 0, [], {}, seconds_a_read=1 / 150)
        site.nodes.name_disk(node, name)
for _ in range(20 * 64):
    site.open(list(site.choose(10**8)))
site.close(number := site.open(list(site.choose(10**8))))
site.state.put_volume(number, replace(site.view.volumes[number], fields=128, bytes=128 * 10**8))
volumes = Volumes(site, site.nodes, None, site.settings)
open_volume = OpenVolume(site.choose(10**8), None)
unit = (backlog := Backlog(site, Failures())).unit(number, (number,))


def judge():
    site.nodes.health().volume_bytes(VOLUME)
    assert not volumes._could_do_better(open_volume)


def look():
    health = site.nodes.health()
    assert health.domains and health.staying_domains  # as the search for crowding needs
    return Round(site.view, site.nodes, backlog, site.settings, cubes=True)


def assign():
    (own := look()).is_hurried = True
    own.assign(0, [unit])
    assert backlog.jobs.pop()


DECISIONS = {
    "a field: are its volume's disks still good?": judge,
    "a volume: which disks?": lambda: site.choose(10**8),
    "a look at the site": look,
    "a look that assigns a seal": assign,
    "a look that finds room for a merge": lambda: look().has_room([unit]),
}
for what, decide in DECISIONS.items():
    times = []
    for turn in range(40):  # A heartbeat has brought new sizes each time.
        report(site.nodes.all["m0-12"], free=100 * VOLUME + turn)
        began = time.thread_time()
        decide()
        times.append(time.thread_time() - began)
    print(f"{1e3 * sorted(times)[20]:6.2f} ms  {what}")
