"""How a volume is laid out over disks, and which disks it gets. No I/O and no clock."""

from cubelake.layout.base import Layout, Refill
from cubelake.layout.health import DiskHealth, Health
from cubelake.layout.replicated import Replicated

__all__ = ["DiskHealth", "Health", "Layout", "Refill", "Replicated"]
