"""All that a server takes from its machine: clocks, randomness, threads, connections and disks.

A server is run by a `Runtime`, and any part of it gets that one from `runtime()`. The simulator
runs the same servers by a subclass. Ruff refuses the calls that would go round it.
"""

from cubelake.runtime.system import Runtime, runtime
