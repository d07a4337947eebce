"""The settings with which a lake cuts and places small fields as it would true-size ones."""

from cubelake.bench.driving.target import Target
from cubelake.bench.workload.grids import TRUE_CELLS
from cubelake.config import Settings

TRUE_SIZE, OTHER, UNKNOWN = "true size", "NOT true size", "unknown"


def true_size_settings(cells: int) -> dict[str, int]:
    scale, usual = max(1, round(TRUE_CELLS / cells)), Settings()
    return {
        "volume_bytes": max(1, usual.volume_bytes // scale),
        "lane_step_bytes": max(1, usual.lane_step_bytes // scale),
        "piece_scale": scale,
    }


def layout_of(target: Target, cells: int) -> str:
    """It is unknown where the lake's config is not at hand."""
    if not (config := target.config()):
        return UNKNOWN
    wanted = true_size_settings(cells).items()
    return TRUE_SIZE if all(getattr(config.settings, n) == v for n, v in wanted) else OTHER


def adopt_true_size(target: Target, cells: int) -> None:
    """Restarts a local cluster with those settings, but only one that holds nothing yet."""
    cluster = target.cluster()
    if not cluster or layout_of(target, cells) == TRUE_SIZE:
        return
    with target.connect() as lake:
        if any(lake.status(site)["catalog"]["volumes"] for site in lake.sites):
            return
    cluster.stop(*cluster.names(role="gateway"), *cluster.names(role="node"))
    cluster.up(settings=true_size_settings(cells))
