"""What GET /v1/status tells an operator about one site, and the JSON of its maintenance."""

import msgspec

from cubelake.protocol.mirrors import Mirror


class MaintenanceOrder(msgspec.Struct, forbid_unknown_fields=True):
    end: bool = False
    stopped: list[str] = []  # sites that need not be heard before it ends
    still_closed: str | None = None  # another site, whose account this one is to use


class MaintenanceReceipt(msgspec.Struct):
    site: str
    told: list[str]  # the sites that have taken its account, or have given it up
    untold: list[str]  # those that could not be reached


class MaintenanceStatus(msgspec.Struct, frozen=True):
    stage: str | None = None  # of the site's own: stopping, closed or ending
    accounts: dict[str, int] = {}  # the bytes of each that it relies on, by the site in maintenance
    in_doubt: list[str] = []  # those of the sites whose accounts the gateway may not use
    awaited: list[str] = []  # the sites without which it ended its own, and which it must yet hear
    held_bytes: int = 0  # of GRIB that is past its expiry, and is kept until it has


def doubt_text(here: str, site: str) -> str:
    return (
        f"{site} was in maintenance, but may have ended it while {here} was stopped. If it has not,"
        f" an admin can say so: cubelake maintenance LAKE {here} --still-closed {site}"
    )


def awaiting_text(site: str, awaited: list[str]) -> str:
    return (
        f"{site} has yet to hear what {', '.join(awaited)} changed during its maintenance."
        " Start the gateways there, or remove a site that will not return"
    )


class NodeStatus(msgspec.Struct):
    """One disk of a node, by its name in the config."""

    name: str
    up: bool
    domain: str
    draining: bool
    volumes: int  # that the catalog places there; a drained node has none
    used_bytes: int
    free_bytes: int
    damaged_volumes: int
    clock_offset: float  # from the site's time
    counters: dict[str, int]  # since the node started
    trouble: str | None = None  # why it is down
    disk: str | None = None  # the name of the one that it has, or last had
    refused: str | None = None  # why its disk is not used: another lake's, or a copy
    aside_bytes: int = 0  # of those used: removed, and kept for `keep_aside`
    held_volumes: int = 0  # at which an unusually large clean-up has stopped
    unfit_file_system: str | None = None  # why it may lose what it has synced
    since_heard: float = 0.0  # seconds since it last answered a heartbeat
    node: str | None = None  # the name of its node, if that has `disks`
    flash: bool = False  # It is in the site's flash tier.


class LinkStatus(msgspec.Struct):
    """To another gateway, of this site or another."""

    site: str
    gateway: str
    up: bool
    round_trip: float
    same_config: bool = True  # whether both list the same sites and processes


class MemberStatus(msgspec.Struct):
    name: str
    healthy: bool
    note: str  # what it last did, or waits for


class CatalogStatus(msgspec.Struct):
    available: bool
    index: int
    checkpoint: int
    streams: int
    live_steps: int
    pending_steps: int  # that still lack parts
    volumes: int
    members: list[MemberStatus] = []  # of etcd
    format: int = 1  # that the site uses
    streams_to_reread: int = 0  # whose fields an older release named
    trouble: str | None = None  # why it is not available
    lake: str | None = None  # as on the labels of the site's disks
    log_holders: list[str] = []  # the disks that the site needs when it starts as a whole
    written_off: list[str] = []  # dead or drained disks, for which it will not wait then


class Losses(msgspec.Struct):
    faulty_copies: int  # of volumes: on a node that is up, and lacking fields after a repair
    fields: int  # with no sound copy
    streams: list[str]  # that share a volume with those


class Coverage(msgspec.Struct, frozen=True):
    """Counts of data shards."""

    popular: int = 0  # of popular series
    copied: int = 0  # of those, with a second copy on a disk that is up
    waiting: int = 0  # of the others, those that there is room to copy


class SealProgress(msgspec.Struct):
    """Of an order to seal, which covers the volumes that existed when it was first given."""

    before: int  # the first that it does not cover
    waiting: int  # volumes still to be sealed, merged or freed
    stuck: int  # volumes that keep failing, and stay as copies meanwhile
    obstacle: str | None = None


class FailingJob(msgspec.Struct):
    process: str
    job: str
    error: str


class ProjectUse(msgspec.Struct):
    """At one site."""

    project: str
    bytes: int  # of GRIB that has not expired
    quota: int | None
    simulations: int


class Space(msgspec.Struct):
    """Bytes, of disks that are up."""

    used: int
    free: int  # but for disks that drain


class SiteStatus(msgspec.Struct):
    site: str
    gateway: str
    time: float
    catalog: CatalogStatus
    nodes: list[NodeStatus]
    links: list[LinkStatus]
    missing_copies: int  # of volumes: not placed, on a silent node, faulty, or all in one domain
    repairs_waiting: int  # volumes still to be checked or repaired
    since_last_step: float | None  # seconds since this gateway saw a step commit
    ingest_lag: float  # how long the oldest upload through this gateway has been running
    repairs_sweeping: int = 0  # of those waiting: only in a routine sweep
    copies: int = 3  # that the site keeps of each field
    certificate_end: float | None = None  # the site's earliest; None without TLS
    certificate_holder: str | None = None  # a process, or the authority
    clock_jump: float = 0.0  # seconds by which most clocks are ahead, while that is not believed
    lost_fields: int = 0  # that have no sound copy
    lost_streams: list[str] = []  # the first hundred to send again
    failing_jobs: list[FailingJob] = []
    live_bytes: int = 0  # of GRIB
    unsealed_bytes: int = 0  # of those, in volumes that are still copies
    unsealed_share: float = 0.0
    code: tuple[int, int] | None = None  # the data and parity shards of a stripe sealed now
    least_parity: int | None = None  # of the stripes that there are
    shards_to_drain: int = 0  # of the widest stripe on a node that drains, or has been removed
    projects: list[ProjectUse] = []  # the caller's, or for an admin of the site all
    intake: float = 0.0  # bytes of GRIB a second, over the last week
    full_at: float | None = None  # if that goes on, expiry counted. None if not within 30 years
    mirrors: list[Mirror] = []  # that the caller may know of
    longest_mirror_lag: float = 0.0  # of all
    maintenance: MaintenanceStatus = MaintenanceStatus()
    second_copies: Coverage = Coverage()

    def tiers(self) -> dict[str, Space]:
        """The space of the disks that keep data for good, as "main", and that of any "flash"."""
        tiers = {"main": Space(0, 0)}
        for node in self.nodes:
            tier = tiers.setdefault("flash" if node.flash else "main", Space(0, 0))
            tier.used += node.used_bytes * node.up
            tier.free += node.free_bytes * (node.up and not node.draining)
        return tiers
