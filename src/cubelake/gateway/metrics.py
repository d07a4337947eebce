"""Prometheus metrics. A request costs a few additions; all else is worked out when scraped."""

import functools
from collections.abc import Iterable, Iterator, Mapping

from prometheus_client import (
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    ProcessCollector,
    disable_created_metrics,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from cubelake.protocol.status import NodeStatus, SiteStatus

# With a bound at each of the waits that are promised: 0.25, 1, 2, 5 and 10 s.
REQUEST_BUCKETS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 30, 120, 900)
STALL_BUCKETS = (0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1, 5)
FAN_OUT_BUCKETS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 64, 128)

GAUGES = "open_steps_bytes", "cached_bytes", "swept_bytes"  # among the nodes' counters
AVAILABLE = "Whether a current read succeeds"


class Metrics:
    def __init__(self) -> None:
        disable_created_metrics()
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        counter = functools.partial(Counter, namespace="cubelake", registry=registry)
        gauge = functools.partial(Gauge, namespace="cubelake", registry=registry)
        histogram = functools.partial(Histogram, namespace="cubelake", registry=registry)
        self.running = 0
        gauge("requests_running", "Requests being answered").set_function(lambda: self.running)
        self._requests = counter("requests", "Requests ended", ["route", "status", "outcome"])
        self._received = counter("received_bytes", "Bytes of request bodies", ["route"])
        self._sent = counter("sent_bytes", "Bytes of responses", ["route"])
        self._seconds = histogram(
            "request_seconds", "From arrival to the last byte", ["route"], buckets=REQUEST_BUCKETS
        )
        self._labelled = functools.cache(lambda metric, *labels: metric.labels(*labels))
        self._stalls = histogram(
            "loop_stall_seconds", "How late the event loop ran a timer", buckets=STALL_BUCKETS
        )
        self.fan_out = histogram(
            "read_nodes",
            "Nodes of this site asked for a small answer, or for one batch of a large one",
            buckets=FAN_OUT_BUCKETS,
        )
        self.selections: dict[str, Mapping[str, int]] = {}  # by stage, each outcome's count
        self.detours: Mapping[str, int] = {}  # by kind
        registry.register(self)
        self._worst_stall = 0.0
        gauge("loop_worst_stall_seconds", "The latest timer since the last scrape").set_function(
            lambda: self._worst_stall
        )

    def count_request(
        self, route: str, status: int, outcome: str, seconds: float, received: int, sent: int
    ) -> None:
        self._labelled(self._requests, route, status, outcome).inc()
        self._labelled(self._seconds, route).observe(seconds)
        self._labelled(self._received, route).inc(received)
        self._labelled(self._sent, route).inc(sent)

    def count_stall(self, late: float) -> None:
        self._stalls.observe(late)
        self._worst_stall = max(self._worst_stall, late)

    def collect(self) -> Iterator[Metric]:
        meaning = "Selections that were kept from earlier requests, extended by new steps, or new"
        counts = CounterMetricFamily("cubelake_selections", meaning, labels=["stage", "outcome"])
        for stage, outcomes in self.selections.items():
            for outcome, count in outcomes.items():
                counts.add_metric([stage, outcome], count)
        yield counts
        meaning = "Reads of a disk that went round another"
        counts = CounterMetricFamily("cubelake_detours", meaning, labels=["kind"])
        for kind, count in self.detours.items():
            counts.add_metric([kind], count)
        yield counts

    def render(self, status: SiteStatus) -> bytes:
        text = generate_latest(self.registry) + generate_latest(SiteCollector(status))
        self._worst_stall = 0.0
        return text


def render_without_catalog() -> bytes:
    """Says no more than that, since it cannot be known whether the caller's token was revoked."""
    registry = CollectorRegistry()
    Gauge("cubelake_catalog_available", AVAILABLE, registry=registry)
    return generate_latest(registry)


class SiteCollector:
    """The same facts as /v1/status."""

    def __init__(self, status: SiteStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        yield from self._site()
        yield from self._nodes()
        yield from self._tiers()
        yield from self._peers()
        projects = self._status.projects
        use = {(one.project,): one.bytes for one in projects}
        yield _gauge("project_bytes", "GRIB that has not expired", ["project"], use)
        quotas = {(one.project,): one.quota for one in projects if one.quota is not None}
        yield _gauge("project_quota_bytes", "The most that it may keep", ["project"], quotas)
        lags = {(one.id,): one.lag for one in self._status.mirrors}
        yield _gauge("mirror_lag_seconds", "Since it last had everything", ["mirror"], lags)

    def _site(self) -> Iterator[Metric]:
        status, catalog = self._status, self._status.catalog
        for name, meaning, value in (
            ("catalog_available", AVAILABLE, catalog.available),
            ("catalog_index", "The last entry applied", catalog.index),
            ("catalog_checkpoint_index", "The last entry in the checkpoint", catalog.checkpoint),
            ("catalog_streams", "Streams, expired ones too", catalog.streams),
            ("catalog_live_steps", "Steps kept", catalog.live_steps),
            ("catalog_pending_steps", "Steps that lack parts", catalog.pending_steps),
            ("catalog_volumes", "Volumes", catalog.volumes),
            ("missing_copies", "Of volumes: unplaced, silent or faulty", status.missing_copies),
            ("lost_fields", "Fields with no sound copy", status.lost_fields),
            ("live_bytes", "Of GRIB", status.live_bytes),
            ("unsealed_bytes", "Of GRIB, in volumes that are still copies", status.unsealed_bytes),
            ("unsealed_share", "Of the live bytes", status.unsealed_share),
            ("popular_shards", "Data shards of popular series", status.second_copies.popular),
            ("popular_shards_copied", "Of those, with a second copy", status.second_copies.copied),
            ("popular_shards_waiting", "Of those, to be copied", status.second_copies.waiting),
            ("clock_jump_seconds", "Of most clocks, while it is not believed", status.clock_jump),
            ("failing_jobs", "Background jobs that are failing", len(status.failing_jobs)),
            ("repairs_waiting", "Volumes to check or repair", status.repairs_waiting),
            ("repairs_sweeping", "Of those, only in a routine sweep", status.repairs_sweeping),
            ("ingest_lag_seconds", "The age of the oldest upload here", status.ingest_lag),
            ("last_step_age_seconds", "Since the site last committed", status.since_last_step),
            ("certificate_end_seconds", "When the site's first expires", status.certificate_end),
            ("intake_bytes_per_second", "GRIB saved, over the last week", status.intake),
            ("mirror_longest_lag_seconds", "Of the site's mirrors", status.longest_mirror_lag),
            ("full_at_seconds", "When the site will be full at that rate", status.full_at),
        ):
            if value is not None:
                yield GaugeMetricFamily(f"cubelake_{name}", meaning, value=value)

    def _nodes(self) -> Iterator[Metric]:
        nodes = self._status.nodes
        for name, meaning, member in (
            ("up", "Whether it answers heartbeats", "up"),
            ("draining", "Whether its copies are being moved away", "draining"),
            ("flash", "Whether it is in the flash tier", "flash"),
            ("volumes", "Volumes placed on it", "volumes"),
            ("damaged_volumes", "Volumes with a failed checksum", "damaged_volumes"),
            ("used_bytes", "Bytes stored", "used_bytes"),
            ("aside_bytes", "Of those, removed and kept aside", "aside_bytes"),
            ("held_volumes", "Volumes at which its clean-up has stopped", "held_volumes"),
            ("free_bytes", "Bytes that it can still take", "free_bytes"),
            ("clock_offset_seconds", "Its clock less the site's", "clock_offset"),
        ):
            yield _by_disk("gauge", name, meaning, [(one, getattr(one, member)) for one in nodes])
        refused = [(one, one.refused is not None) for one in nodes]
        yield _by_disk("gauge", "refused", "Whether its disk is foreign or a copy", refused)
        unfit = [(one, one.unfit_file_system is not None) for one in nodes]
        yield _by_disk("gauge", "unfit_file_system", "Whether it may lose synced data", unfit)
        for name in sorted({name for one in nodes for name in one.counters}):
            counts = [(one, one.counters.get(name, 0)) for one in nodes]
            kind = "gauge" if name in GAUGES else "counter"
            yield _by_disk(kind, name, "As the node counts it", counts)

    def _tiers(self) -> Iterator[Metric]:
        tiers = self._status.tiers()
        used = {(name,): tier.used for name, tier in tiers.items()}
        yield _gauge("tier_used_bytes", "Stored on its disks that are up", ["tier"], used)
        free = {(name,): tier.free for name, tier in tiers.items()}
        yield _gauge("tier_free_bytes", "That those can take, unless they drain", ["tier"], free)

    def _peers(self) -> Iterator[Metric]:
        links = self._status.links
        for name, meaning, member in (
            ("up", "Whether that gateway answers and is ready", "up"),
            ("round_trip_seconds", "Of the last heartbeat", "round_trip"),
            ("same_config", "Whether it lists the same processes", "same_config"),
        ):
            values = {(link.site, link.gateway): getattr(link, member) for link in links}
            yield _gauge(f"link_{name}", meaning, ["site", "gateway"], values)
        healthy = {(member.name,): member.healthy for member in self._status.catalog.members}
        yield _gauge("catalog_member_healthy", "Whether it votes and serves", ["member"], healthy)


def _by_disk(
    kind: str, name: str, meaning: str, values: Iterable[tuple[NodeStatus, float]]
) -> Metric:
    """Only a node with `disks` has the label `disk`."""
    family = Metric(f"cubelake_node_{name}", meaning, kind)
    for one, value in values:
        labels = {"node": one.node, "disk": one.name} if one.node else {"node": one.name}
        family.add_sample(family.name + ("_total" if kind == "counter" else ""), labels, value)
    return family


def _gauge(name: str, meaning: str, labels: list[str], values: dict) -> Metric:
    family = GaugeMetricFamily(f"cubelake_{name}", meaning, labels=labels)
    for labelled, value in values.items():
        family.add_metric(labelled, value)
    return family
