"""How a volume is laid out over disks, and which disks it gets. No I/O and no clock."""

from cubelake.layout.base import Layout
from cubelake.layout.health import DiskHealth, SiteHealth
from cubelake.layout.replicated import Refill, ReplicatedLayout
from cubelake.layout.sealed import SealedLayout

__all__ = ["DiskHealth", "Layout", "Refill", "ReplicatedLayout", "SealedLayout", "SiteHealth"]
