"""How a volume is laid out over disks, and which disks it gets. No I/O and no clock."""

from cubelake.layout.base import Layout
from cubelake.layout.health import DiskHealth, Health
from cubelake.layout.replicated import Refill, Replicated
from cubelake.layout.sealed import Sealed

__all__ = ["DiskHealth", "Health", "Layout", "Refill", "Replicated", "Sealed"]
