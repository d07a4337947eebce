"""What all of a gateway's answers share."""

from dataclasses import dataclass, field

from cachetools import LRUCache

from cubelake.gateway.coordinator.admission import Admission
from cubelake.gateway.coordinator.judging import Judge
from cubelake.gateway.federation.nearest import Nearest
from cubelake.gateway.federation.routes import Routes
from cubelake.model.arrays import Ints
from cubelake.model.field import Identity
from cubelake.scheduling.compute_pool import Workshop

SAME_BYTES_KEPT = 16 << 20


@dataclass(frozen=True, slots=True)
class Shared:
    routes: Routes
    threads: Workshop
    judge: Judge
    admission: Admission
    nearest: Nearest
    # By variable, a hash of each pair of versions whose digests were found equal.
    same_bytes: LRUCache[Identity, Ints] = field(
        default_factory=lambda: LRUCache(SAME_BYTES_KEPT, lambda pairs: 1000 + pairs.nbytes)
    )
