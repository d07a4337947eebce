"""The federation's config file: every site, process and setting. All processes read it."""

import zlib
from collections import Counter
from pathlib import Path, PurePath
from typing import Annotated, Literal, NamedTuple

import msgspec

from cubelake.errors import BadRequest
from cubelake.host.files import write_whole

FORMAT_VERSION = 1
# Earlier releases refuse a key that they do not know, and read the same file during an upgrade.
# So these and `written` are saved among `routes`, where they look up only their own.
# A comment would not outlive a tool that rewrites the file.
NUMBERED = {
    "revisions": "revision of ",
    "moves": "catalog move of ",
    "departures": "gateway gone from ",
    "new_sites": "new site ",
    "secrets": "secret ",
    "authorities": "authority ",
}
WRITTEN = "written at"
TIME_KEYS = "date", "time", "step", "year", "month"


class Section(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    pass


class GatewayConfig(Section):
    name: str
    host: str
    port: int  # HTTP, for clients
    peer_port: int  # calls from other gateways
    data: str  # scratch space, and what it can do without, such as its counts of requests
    bind: str | None = None  # where to listen, if not `host`


class DiskConfig(Section):
    """One of a node's folders. Its name stays when the disk there is replaced."""

    name: str
    data: str
    capacity: int | None = None  # bytes; as its node says if unset
    flash: bool = False  # Beside hard disks, it takes what is not yet in a deep stripe.


class NodeConfig(Section):
    """A storage node. It has `disks`, or else one disk in `data`, which has the node's name."""

    name: str
    host: str
    port: int
    data: str = ""
    domain: str | None = None  # failure domain; see SiteConfig.domain_of
    capacity: int | None = None  # bytes of each disk; all of it if unset
    bind: str | None = None
    disks: list[DiskConfig] = []

    def all_disks(self) -> list[DiskConfig]:
        return self.disks or [DiskConfig(self.name, self.data)]


class MemberConfig(Section):
    """One etcd member and its supervisor."""

    name: str
    host: str
    port: int  # etcd's clients
    peer_port: int  # etcd's peers
    control_port: int  # the other supervisors
    data: str
    bind: str | None = None


class SiteConfig(Section):
    gateways: list[GatewayConfig]
    nodes: list[NodeConfig]
    members: list[MemberConfig] = []  # etcd
    sqlite: str | None = None  # the embedded catalog, where there are no members
    copies: int = 3
    log: list[str] = []  # hosts, nodes or disks to hold the catalog's log; chosen if there are none

    @property
    def least_copies(self) -> int:
        """With which a step is still acknowledged."""
        return min(2, self.copies)

    @property
    def log_copies(self) -> int:
        """The nodes that are asked to sync each entry of the catalog's log."""
        return self.copies

    @property
    def log_quorum(self) -> int:
        """Those that must have done so. It is what a rebuilt catalog counts on."""
        return min(2, self.log_copies)

    @property
    def store(self) -> str:
        """Says where the catalog is kept. Gateways that agree on this share one store."""
        if self.members:
            return "etcd at " + ", ".join(sorted(f"{m.host}:{m.port}" for m in self.members))
        return f"{self.sqlite} on {self.gateways[0].host}"

    def processes(self) -> list[GatewayConfig | NodeConfig | MemberConfig]:
        return [*self.gateways, *self.nodes, *self.members]

    def disks(self) -> list[tuple[NodeConfig, DiskConfig]]:
        """Each with the node that serves it."""
        return [(node, disk) for node in self.nodes for disk in node.all_disks()]

    def machine_of(self, process: GatewayConfig | NodeConfig | MemberConfig) -> str:
        """Returns the process's host. A domain may be a rack, which has many machines and clocks.

        A site on a single host, such as a local cluster, may stand in for a larger one. There each
        node is on the machine that its `domain` names. Without domains, each process has its own.
        """
        if self._has_several_hosts():
            return process.host
        if isinstance(process, NodeConfig):
            return process.domain or process.name
        return self._domain_on(process.host) or process.name

    def domain_of(self, node: NodeConfig) -> str:
        """Returns the failure domain of all the node's disks, which by default is its machine's."""
        shared = self._domain_on(node.host) if self._has_several_hosts() else None
        return node.domain or shared or self.machine_of(node)

    def _has_several_hosts(self) -> bool:
        return len({process.host for process in self.processes()}) > 1

    def _domain_on(self, host: str) -> str | None:
        return next((node.domain for node in self.nodes if node.host == host and node.domain), None)


class TlsConfig(Section):
    """A folder with ca.pem, and NAME.pem and NAME.key for each process on this machine."""

    folder: str


class Grant(Section):
    """What someone may do whose token has `value` in its `claim`."""

    value: str
    claim: str = "groups"
    role: Literal["read", "write", "admin"] = "read"
    site: str | None = None  # the one site that they may change
    projects: list[str] = []


class SignInConfig(Section):
    """The centre's OIDC provider, whose tokens are accepted beside the lake's own."""

    issuer: str
    client_id: str  # of a public client, which `cubelake login` and the web page act as
    grants: list[Grant]
    audience: str | None = None  # that a token must name; the client's id if unset
    scope: str = "openid offline_access"  # that the client asks for
    subject_claim: str = "sub"
    lease: Annotated[float, msgspec.Meta(gt=0)] = (
        90 * 86400.0
    )  # of what acts for a user, in seconds


class CacheRule(Section):
    """Fields of which a site keeps one copy when it seals them. All that is given must apply."""

    keys: dict[str, str] = {}  # each key's values, divided by slashes
    newest: Annotated[int, msgspec.Meta(gt=0)] | None = None  # steps of each simulation
    site: str | None = None


class Settings(Section):
    """Times are in seconds."""

    heartbeat: float = 0.5
    silence: float = 2.5  # a peer that is quiet for this long counts as down
    site_deadline: float = 5.0  # a site that has not begun to answer by then is unreachable
    request_deadline: float = 900.0  # how long an admitted request may take, and pin its steps
    default_expiry: float = 28 * 86400.0
    abandon_after: float = 3600.0  # a step still lacking parts is given up, an idle volume closed
    repair_after: float = 600.0  # a node that is down for this long has its data rebuilt
    repair_rate: float = 300e6  # bytes a second that a node copies or rebuilds for repair
    scrub_rate: float = 5e6  # bytes a second that a node rereads, at least
    scrub_pause: float = 60.0  # between passes over a node's disk
    keep_aside: Annotated[float, msgspec.Meta(ge=0)] = 3 * 86400.0  # what goes but for expiry
    cleanup_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.25  # of a disk in a day, at most
    most_fields: int = 10_000_000  # that one request may ask of a site
    most_values: int = 10_000_000_000
    threads: int = 4  # of each process, for work that releases the GIL
    # The operations a second to which something holds each disk, as a cloud does its volumes. Such
    # a disk stops dead once they are used up, so nodes pace themselves. That halves points' waits.
    # It is off since it would only slow any other disk. See journal/sharing-disks.md.
    disk_operations: Annotated[float, msgspec.Meta(gt=0)] | None = None
    zfs_syncs: bool = False  # the operator's word for it, where no `zfs` command can be asked
    # The operator's word that no disk is ever set back to a snapshot. A site that restarts as a
    # whole then serves without a dead holder of its log or member of its etcd. It is off since such
    # a start looks just like a restore, which would lose steps. Turn it on where disks have no
    # snapshots. See journal/log-holders.md.
    never_restored: bool = False
    volume_bytes: Annotated[int, msgspec.Meta(gt=0)] = 32 << 30  # at which a volume closes
    lane_step_bytes: Annotated[int, msgspec.Meta(gt=0)] = 64 << 20  # of a step, in one volume
    # Cuts each field as if it had this many times its cells, so that a benchmark on small grids
    # reads what it would at true size. That slows real work, so only `cubelake bench` raises it.
    # See journal/true-size-benchmark.md.
    piece_scale: Annotated[int, msgspec.Meta(gt=0)] = 1
    sealing: bool = True  # closed volumes are rewritten in time order, with parity for copies
    sealing_memory: Annotated[int, msgspec.Meta(ge=1 << 30)] | None = None  # bytes of each node
    open_steps_memory: Annotated[int, msgspec.Meta(ge=0)] | None = None  # likewise
    seal_after: Annotated[float, msgspec.Meta(gt=0)] = 5.0  # a writer's pause that closes a volume
    # A cached copy gives a whole field in one read, where its stripe takes hard disks a minute.
    # There are no rules by default, since only a site knows which fields are downloaded whole, and
    # the others would displace them. Add rules for those. See journal/cached-copies.md.
    cached_copies: list[CacheRule] = []
    cached_share: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = 0.05  # of each disk, at most
    format_workers: int = 4  # processes of a gateway that write CoverageJSON and other formats
    spool_bytes: int = 16 << 30  # of such answers, on a gateway's disk
    result_lifetime: float = 3600.0  # a Polytope result can be fetched for this long

    @property
    def lease(self) -> float:
        """For how long a node's answer to a heartbeat lets a gateway rely on its catalog store."""
        return self.silence + 2 * self.heartbeat

    def cache_rules(self, site: str) -> list[CacheRule]:
        return [rule for rule in self.cached_copies if rule.site in (None, site)]


class ProcessEntry(NamedTuple):
    site: str
    role: Literal["gateway", "node", "catalog"]
    section: GatewayConfig | NodeConfig | MemberConfig


class DiskEntry(NamedTuple):
    site: str
    node: NodeConfig
    disk: DiskConfig


class LakeConfig(Section):
    version: int
    sites: dict[str, SiteConfig]
    secret_file: str  # shared by all processes: signs tokens and admits peers
    # TLS keeps a lake private on a network, and `federation init` always turns it on. It costs CPU,
    # so a cluster on one machine has it only with `--tls`. See journal/tls-on-the-loop.md.
    tls: TlsConfig | None = None
    settings: Settings = msgspec.field(default_factory=Settings)
    # "SITE>GATEWAY": "host:port", where that site's gateways reach that gateway by a detour.
    routes: dict[str, str] = {}
    # Spares admins from handing out tokens. It is off since it needs a provider: set it if the
    # centre has one. See journal/sign-in.md.
    sign_in: SignInConfig | None = None
    # By site. A gateway serves nothing once it knows of a higher one: see membership/editions.py.
    revisions: dict[str, int] = {}
    moves: dict[str, int] = {}  # by site, the revision with which its catalog last moved
    departures: dict[str, int] = {}  # by site, the revision with which a gateway last left it
    new_sites: dict[str, int] = {}  # 1 for each site that is yet to be created
    # Digests of all that the lake has had, with rising numbers: see deploy/earlier.py.
    secrets: dict[str, int] = {}
    authorities: dict[str, int] = {}
    written: int = 0  # when `federation init` last changed it, in seconds since 1970

    @property
    def serial(self) -> int:
        """It is higher in each config than in the one that it was made from."""
        return max([self.written, *self.revisions.values()])

    def url(self, gateway: GatewayConfig) -> str:
        return f"{'https' if self.tls else 'http'}://{gateway.host}:{gateway.port}"

    def urls(self) -> dict[str, list[str]]:
        """Of each site's gateways."""
        return {name: list(map(self.url, site.gateways)) for name, site in self.sites.items()}

    def processes(self) -> list[GatewayConfig | NodeConfig | MemberConfig]:
        return [process for site in self.sites.values() for process in site.processes()]

    def fingerprint(self) -> int:
        """Equal for configs that list the same sites and processes, and have the same sign-in."""
        sign_in = msgspec.json.encode(self.sign_in) if self.sign_in else b""
        return zlib.crc32(msgspec.json.encode(self.sites) + sign_in)

    def secret(self) -> bytes:
        return Path(self.secret_file).read_bytes().strip()

    def locate(self, name: str) -> ProcessEntry:
        for site_name, site in self.sites.items():
            for gateway in site.gateways:
                if gateway.name == name:
                    return ProcessEntry(site_name, "gateway", gateway)
            for node in site.nodes:
                if node.name == name:
                    return ProcessEntry(site_name, "node", node)
            for member in site.members:
                if member.name == name:
                    return ProcessEntry(site_name, "catalog", member)
        raise BadRequest(f"the config has no process named {name!r}")

    def disks(self) -> list[DiskEntry]:
        return [DiskEntry(name, *one) for name, site in self.sites.items() for one in site.disks()]

    def disks_named(self, name: str) -> list[DiskEntry]:
        """The disk of that name, or all those of the node of that name."""
        if found := [one for one in self.disks() if name in (one.node.name, one.disk.name)]:
            return found
        raise BadRequest(f"the config has no node or disk named {name!r}")

    def check_log(self) -> None:
        for name, site in self.sites.items():
            known = {
                one for node, disk in site.disks() for one in (node.host, node.name, disk.name)
            }
            if unknown := [one for one in site.log if one not in known]:
                raise BadRequest(
                    f"`log` names {unknown[0]}, which is no node, disk or node's host of {name}"
                )

    def check_cache_rules(self) -> None:
        for rule in self.settings.cached_copies:
            if rule.site and rule.site not in self.sites:
                raise BadRequest(f"`cached_copies` names {rule.site}, which is no site of the lake")
            if times := [name for name in rule.keys if name in TIME_KEYS]:
                raise BadRequest(f"`cached_copies` cannot choose by `{times[0]}`: use `newest`")

    def check_disks(self) -> None:
        """Raises BadRequest unless each name means one thing, and each disk has its own folder."""
        names = Counter(process.name for process in self.processes())
        for node in (node for site in self.sites.values() for node in site.nodes):
            if bool(node.data) == bool(node.disks):
                raise BadRequest(f"the node {node.name} needs either `data` or `disks`")
            names.update(disk.name for disk in node.disks)
            folders = Counter(PurePath(disk.data) for disk in node.disks)
            for disk in node.disks:
                if names[disk.name] > 1:
                    raise BadRequest(f"the disk {disk.name} has the name of a process or a disk")
                if folders[PurePath(disk.data)] > 1:
                    raise BadRequest(f"the node {node.name} has two disks in {disk.data}")


def load_config(path: Path) -> LakeConfig:
    try:
        document = _with_revisions(_migrated(msgspec.yaml.decode(path.read_bytes())))
        config = msgspec.convert(document, LakeConfig)
        config.check_disks()
        config.check_log()
        config.check_cache_rules()
    except (OSError, msgspec.MsgspecError, BadRequest) as error:
        raise BadRequest(f"cannot read the config {path}: {error}") from error
    if config.version != FORMAT_VERSION:
        raise BadRequest(
            f"{path} has version {config.version}; this release reads {FORMAT_VERSION}"
        )
    return config


def _migrated(document: object) -> object:
    """Earlier releases saved two settings that have no effect."""
    if isinstance(document, dict) and isinstance(settings := document.get("settings"), dict):
        for name in ("series_copy", "series_params"):
            settings.pop(name, None)
    return document


def _with_revisions(document: object) -> object:
    if isinstance(document, dict) and isinstance(routes := document.get("routes"), dict):
        for name, prefix in NUMBERED.items():
            for key in [key for key in routes if str(key).startswith(prefix)]:
                revision = msgspec.convert(routes.pop(key), int, strict=False)
                document.setdefault(name, {})[key.removeprefix(prefix)] = revision
        document["written"] = msgspec.convert(routes.pop(WRITTEN, 0), int, strict=False)
    return document


def save_config(config: LakeConfig, path: Path) -> None:
    config.check_cache_rules()
    routes = dict(config.routes)
    for name, prefix in NUMBERED.items():
        routes |= {prefix + site: str(number) for site, number in getattr(config, name).items()}
    if config.written:
        routes[WRITTEN] = str(config.written)
    saved = msgspec.structs.replace(config, routes=routes, written=0, **{n: {} for n in NUMBERED})
    write_whole(path, msgspec.yaml.encode(saved))
