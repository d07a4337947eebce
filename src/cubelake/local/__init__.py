"""A whole federation on one machine, as real processes."""

from cubelake.local.cluster import LocalCluster
from cubelake.local.layout import Shape

__all__ = ["LocalCluster", "Shape"]
