"""A site without processes: the real catalog state and node links, with made-up heartbeats."""

import numpy as np
from msgspec.structs import replace

from cubelake.catalog import applying as rules
from cubelake.catalog import records
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.config import NodeConfig, Settings
from cubelake.gateway.ingest.placing.lanes import choose_nodes
from cubelake.gateway.locator import Located
from cubelake.gateway.reading.fetching.routing import route
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import Register
from cubelake.node.calls import Read, Vitals
from cubelake.transport import Credentials

VOLUME = Settings().volume_bytes
VOLUME_STEPS, A_POINT = 340, 5e-6


def report(node, **vitals):
    node.vitals = replace(node.vitals, **vitals)


class PaperSite(Register):
    def __init__(self, nodes, capacity=1000 * VOLUME, domains=None):
        self.settings, self.state = Settings(), State()
        self.view = View(self.state)
        self.nodes = Nodes("kestrel", Credentials(b"secret"), self.settings, None, self)
        self.nodes.copies, self.nodes.least_copies = 3, 2
        for number in range(nodes):
            self.add_node(f"n{number}", capacity, domains and f"rack{number % domains}")

    def add_node(self, name, capacity, domain=None):
        section = NodeConfig(name=name, host="127.0.0.1", port=0, data="", domain=domain)
        node = self.nodes.add(section)
        node.up, node.vitals = (
            True,
            Vitals(1, 0.0, capacity, 0, 0, [], {}),
        )
        self.nodes.name_disk(node, name)

    def draining(self):
        return self.state.tables.draining

    def placed_on(self):
        return self.view.volumes_on

    def open(self, names):
        """A volume that takes all its space at once."""
        self.take_space(names, VOLUME)
        return rules.apply(self.state, records.Open(names, "gateway", 1))

    def close(self, number):
        rules.apply(self.state, records.Close([number]))

    def drop(self, number):
        self.take_space(self.holders(number), -VOLUME)
        self.state.put_volume(number, None)

    def take_space(self, names, size):
        for node in self.nodes.holding(names):
            report(node, free=node.vitals.free - size, used=node.vitals.used + size)

    def holders(self, number):
        return self.state.tables.volumes[number].disks

    def choose(self, *arguments, **options):
        return choose_nodes(self.view, self.nodes, self.settings, *arguments, **options)

    def route(self, numbers, cost=A_POINT, tried=frozenset(), cells=b""):
        """Of all the steps in these volumes."""
        rows = [(n, 0, 0, VOLUME_STEPS, 1, at * VOLUME_STEPS) for at, n in enumerate(numbers)]
        located = Located(self.view, np.array(rows))
        return route(self.nodes, located, Read("values", b"", cells), cost, tried)
