"""How a volume is laid out over disks, and which disks it gets. No I/O and no clock."""

from cubelake.placement.base import Layout
from cubelake.placement.health import DiskHealth, SiteHealth
from cubelake.placement.replicated import Refill, ReplicatedLayout
from cubelake.placement.sealed import SealedLayout
