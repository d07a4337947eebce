"""What is known of one series' times."""

from dataclasses import dataclass

from cubelake.model.dating import Dating
from cubelake.model.moments import Moments
from cubelake.query.completeness.cadence import Cadence


@dataclass(frozen=True, slots=True)
class History:
    axes: tuple[str, ...]
    delivered: Moments
    expired: Moments
    held: Cadence  # at the sites that answered
    cadence: Cadence  # with what the silent sites held when last heard
    dating: Dating | None = None  # only where the request asks by valid time
