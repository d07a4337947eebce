"""Makes a catalog from whatever is left, when the nodes cannot prove that they hold all of it.

It runs beside the gateways, on an operator's word. What was lost with the last entries is unknown,
so nothing that they could have given out is given out again.
"""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

import numpy as np

from cubelake import grib
from cubelake.catalog import applying, records
from cubelake.catalog.eras import Era, new_era
from cubelake.catalog.log.log_replicas import longest_history
from cubelake.catalog.log.rebuilding import new_generation, replay
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.migrations.replaying import migrate
from cubelake.catalog.rules import apply as rules
from cubelake.catalog.rules import releasing
from cubelake.catalog.rules.maintenance import allow_for_lost_period
from cubelake.catalog.state import rescued
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Maintenance
from cubelake.catalog.state.stream import EXPIRED
from cubelake.catalog.stores import Checkpoint
from cubelake.catalog.stores.base import LogStore
from cubelake.catalog.view import View
from cubelake.config import GatewayConfig, LakeConfig
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.storage import open_storage
from cubelake.gateway.upkeep.sealing.finding import FoundStripe, find_stripes, unrecorded_in
from cubelake.grib.messages.gaps import RESCUE_LABEL
from cubelake.host.process import Background
from cubelake.membership.gateways import Memory, Recollect, identity_of
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import new_disk_name
from cubelake.model.arrays import Ints, without
from cubelake.model.run_names import simulation_name
from cubelake.model.slices import expand, slices_at, table_of
from cubelake.node import table
from cubelake.node.calls import Contents, Fetch, Inventory, LogDump
from cubelake.node.table import AT_COLUMN, AT_POSITION, ENTRY_WIDTH, LENGTH
from cubelake.runs.record import RunRecord, of_unknown_project
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import answers_from
from cubelake.transport import Credentials, Peer, Reply

CALL_WAIT = 30.0
FETCH_FIELDS = 4096
# Past any entry or volume number that the lost catalog reached. A silent node that returned with a
# higher entry would otherwise have the old history rebuilt over the new.
LEAP = 1_000_000_000

Places = dict[tuple[int, int], int]  # a field's column and position, and its bytes


@dataclass
class Findings:
    state: State
    whole: bool  # nothing that was acknowledged can be missing
    known: int  # the highest entry that anything has heard of
    failed_entry: int | None
    silent: list[str]  # nodes
    blank: list[str]  # nodes without records
    forgetful: list[str]  # gateways that are silent or removed, or started after the loss
    held: dict[NodeLink, set[int]]  # volumes
    # By volume, then node: fields that the state does not name.
    unrecorded: dict[int, dict[NodeLink, Places]] = field(default_factory=dict)
    stripes: dict[int, FoundStripe] = field(default_factory=dict)  # that the state does not name
    saved: list[bytes] = field(default_factory=list)  # the digests of the fields saved as files
    runs: set[str] = field(default_factory=set)  # their default names
    may_lack_maintenance: bool = False  # Other sites may rely on an account that it has forgotten.

    @property
    def view(self) -> View:
        return View(self.state)

    def unrecorded_sizes(self) -> list[int]:
        return [size for copies in self.unrecorded.values() for size in _merged(copies).values()]

    def volumes_found(self) -> set[int]:
        found = set[int]().union(*self.held.values())
        return found.union(*(stripe.info.volumes for stripe in self.stripes.values()))

    def volumes_not_found(self) -> int:
        found, volumes = self.volumes_found(), self.state.tables.volumes
        return sum(
            1
            for number in volumes.keys() - found
            if volumes[number].fields and volumes[number].disks
        )


@contextlib.asynccontextmanager
async def reach_site(config: LakeConfig, gateway: str) -> AsyncIterator[tuple[Replica, Nodes]]:
    """Connects to the site with that gateway's credentials, without reading the catalog."""
    background = Background()
    catalog, nodes = open_storage(config, gateway, Credentials.of(config, gateway), background)
    try:
        nodes.configure(config.sites[config.locate(gateway).site])
        await nodes.look_for_restarts()
        yield catalog, nodes
    finally:
        background.cancel()
        await catalog.store.close()
        for node in nodes.all.values():
            node.close()


async def survey(config: LakeConfig, gateway: str, catalog: Replica, nodes: Nodes) -> Findings:
    """Finds what the nodes and gateways still have of the catalog. Changes nothing."""
    site, credentials = config.locate(gateway).site, Credentials.of(config, gateway)
    if (await catalog.store.read(0)).generation:
        raise BadRequest(f"{site} has a catalog, and only an empty store can be rescued")
    gateways = config.sites[site].gateways
    by_name = {one.name: one for one in gateways}
    memories = await answers_from(by_name, lambda name: _recollect(by_name[name], credentials))
    remembered = {(r.value.generation, r.value.index): bytes(r.body) for r in memories.values()}
    heard = await catalog.log_replicas.dumps()
    if not heard:
        raise Unavailable(f"no node of {site} answers")
    history = longest_history([*heard.values(), LogDump(0, 0, [*remembered], [])])
    if (start := (history.generation, history.start)) in remembered:
        checkpoint = Checkpoint(*start, remembered[start])
    else:
        checkpoint = await catalog.log_replicas.recall(heard, history)
    state, failed = await asyncio.to_thread(_replay_what_applies, checkpoint, history.entries)
    blank = [node.name for node, dump in heard.items() if dump.is_blank]
    # Whatever a client was told, some gateway had applied, and a ready one has missed nothing old.
    # The catalog also lists those that have left the config since the loss.
    ready = {identity_of(by_name[name]) for name, one in memories.items() if one.value.ready}
    forgetful = sorted({*map(identity_of, gateways), *state.tables.gateways} - ready)
    revision = max(
        (one.revisions.get(site, 0) for one in state.tables.editions.values()), default=0
    )
    if not forgetful and revision < config.departures.get(site, 0):
        forgetful = ["one that was added and removed since the last entry that is left"]
    doubt = catalog.log_replicas.doubt_rebuild(catalog.log_replicas.standings_of(heard), state)
    proven = doubt is None and state.index >= history.known
    migrate(state)
    inventories = await asyncio.gather(*[n.control.ask(Inventory(), CALL_WAIT) for n in heard])
    findings = Findings(
        state,
        whole=failed is None and (proven or not forgetful),
        known=history.known,
        failed_entry=failed,
        silent=[name for name, node in nodes.all.items() if node not in heard],
        blank=blank,
        forgetful=forgetful,
        held=dict(zip(heard, map(set, inventories), strict=True)),
    )
    if not findings.whole:
        findings.may_lack_maintenance = len(config.sites) > 1
        findings.stripes = await find_stripes(findings.view, findings.held)
        await _find_unrecorded(findings)
    return findings


async def save_unrecorded(findings: Findings, folder: Path) -> int:
    """Saves the fields that upkeep will free, a GRIB file a volume. Returns how many."""
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise BadRequest(f"{folder} is not empty")
    for number, copies in sorted(findings.unrecorded.items()):
        done: dict[tuple[int, int], bytes] = {}
        holders = findings.stripes[number].holders if number in findings.stripes else b""
        with (folder / f"volume-{number}.grib").open("wb") as file:
            for node, places in copies.items():
                done |= await _copy_fields(
                    node, number, sorted(places.keys() - done.keys()), file, holders, findings
                )
            file.flush()
            runtime().fsync(file.fileno())
        findings.saved += done.values()
    runtime().fsync(names := os.open(folder, os.O_RDONLY))
    os.close(names)
    return len(findings.saved)


async def install(store: LogStore, findings: Findings, now: float, spared_until: float) -> None:
    """Writes the rescued catalog to the store, where gateways load it as any rebuilt one.

    If an `extend` may be lost, no step expires before `spared_until`, so that it can be repeated.
    """
    state = findings.state
    lost_from, state.index = state.index + 1, max(state.index, findings.known) + LEAP
    state.tables.eras.append(Era(lost_from, new_era()))
    state.tables.rescued = state.index  # A node that returns with lost entries is no stranger.
    rules.apply(state, records.NameHolders([]))  # They may be the nodes that were lost.
    # A site in maintenance would turn down most of these records.
    period, state.tables.maintenance = state.tables.maintenance, Maintenance()
    if not findings.whole:
        _allow_for_lost_entries(state, findings.held, findings.stripes)
        _spare_steps(findings, now, spared_until)
        state.tables.found = rescued.with_digests(state.tables.found, findings.saved)
    for name in sorted(one for one in findings.runs if not View(state).recorded_owners(one)):
        rules.apply(state, records.Learn(RunRecord(of_unknown_project(name), reserved=True)))
    state.tables.maintenance = period
    if findings.may_lack_maintenance:
        allow_for_lost_period(state.tables)
    if not await store.restore(0, Checkpoint(new_generation(), state.index, state.pack()), 0):
        raise Conflict("the catalog came back meanwhile, so it was left as it is")


def _spare_steps(findings: Findings, now: float, until: float) -> None:
    """Lengthens all but those that lost entries have expired and freed, which would seem lost."""
    state, found = findings.state, findings.volumes_found()
    tables = state.tables
    unfound = frozenset(n for n, v in tables.volumes.items() if found.isdisjoint((n, v.sealed_in)))
    due = {}
    for name, stream in tables.streams.items():
        expiries = stream.expiry_array()
        due[name] = np.flatnonzero((expiries != EXPIRED) & (expiries <= now)) + stream.first_kept
    gone = releasing.without_bytes(tables, due, unfound)
    for name, stream in tables.streams.items():
        steps = np.arange(stream.first_kept, stream.last + 1)
        for first, last in ranges_of(steps if findings.silent else without(steps, gone[name])):
            rules.apply(state, records.Lengthen(name, first, last, until))
    sought = {name: ranges_of(own) for name, own in gone.items() if len(own) and findings.silent}
    tables.overdue = rescued.Overdue(sought, unfound, until) if sought else None


def _allow_for_lost_entries(
    state: State, held: dict[NodeLink, set[int]], stripes: dict[int, FoundStripe]
) -> None:
    tables = state.tables
    for step, staged in list(tables.staged.items()):
        rules.apply(state, records.Abandon(step, staged.begun))
    rules.apply(state, records.Close(list(state.open_volumes)))
    _put_stripes_back(state, stripes)
    for node, numbers in held.items():
        tables.next_volume = max(tables.next_volume, max(numbers, default=0) + 1)
        # A lost entry may have moved a volume here, and the old holders may have deleted theirs.
        disk = _name_of_disk(state, node)
        for number in sorted((numbers - state.volumes_on[disk]) & tables.volumes.keys()):
            volume = tables.volumes[number]
            if not volume.stripe:  # Repair finds a shard wherever it is.
                rules.apply(state, records.Place(number, volume.placed, [*volume.disks, disk]))
    tables.next_volume += LEAP
    tables.may_lack_runs = True
    for stream in tables.streams.values():
        stream.terminated = True


def _put_stripes_back(state: State, stripes: dict[int, FoundStripe]) -> None:
    """Records the stripes found on the nodes, since their volumes' copies may be gone.

    A stripe with no known volume is left out. Upkeep keeps its shards aside.
    """
    for number in sorted(state.empty_stripes):
        rules.apply(state, records.Drop(number))
    for number, stripe in stripes.items():
        if state.tables.volumes.keys().isdisjoint(stripe.info.volumes):
            continue
        disks = [
            _name_of_disk(state, node) if node else f"unknown-{index}"
            for index, node in enumerate(stripe.by_shard)
        ]
        after, state.tables.next_volume = max(state.tables.next_volume, number + 1), number
        rules.apply(state, records.BeginStripe(disks, stripe.info.data_shards, stripe.info.family))
        rules.apply(state, records.Seal.of(stripe.info))
        state.tables.next_volume = after


def _name_of_disk(state: State, node: NodeLink) -> str:
    """The name of the node's disk, which is enrolled again if that entry was lost."""
    if node.vitals and node.vitals.lake:
        for name in (node.name, new_disk_name(node.name, node.serial)):
            rules.apply(state, records.Enrol(node.serial, name, node.name))
    enrolled = state.tables.disks.get(node.serial)
    return enrolled.name if enrolled else node.name


def _replay_what_applies(checkpoint: Checkpoint, entries: list[bytes]) -> tuple[State, int | None]:
    try:
        return replay(checkpoint, entries), None
    except applying.HalfApplied as error:
        return replay(checkpoint, entries[: error.index - checkpoint.index - 1]), error.index


async def _find_unrecorded(findings: Findings) -> None:
    """Finds the fields that the state does not name: in open, unknown or staging volumes."""
    state, tables = findings.state, findings.state.tables
    unsure = state.open_volumes.union(state.staged_fields()["volume"].tolist())
    for node, numbers in findings.held.items():
        for number in [n for n in numbers if n in unsure or n >= tables.next_volume]:
            entries = table_of(await node.control.ask(Contents(number), CALL_WAIT), ENTRY_WIDTH)
            places = dict(zip(_places(entries), entries[:, LENGTH].tolist(), strict=True))
            if number in tables.volumes:
                committed = expand(np.concatenate(state.contents(number, staged=False)))
                for _, column, position in committed.addresses():
                    places.pop((column, position), None)
            if places:
                findings.unrecorded.setdefault(number, {})[node] = places
    for number, stripe in findings.stripes.items():
        size = stripe.info.bytes // stripe.info.fields
        if places := {
            (c, p): size for c, p in (await unrecorded_in(findings.view, stripe)).tolist()
        }:
            findings.unrecorded[number] = {next(iter(stripe.nodes.values())): places}


async def _copy_fields(
    node: NodeLink,
    volume: int,
    places: list[tuple[int, int]],
    file: BinaryIO,
    holders: bytes,
    findings: Findings,
) -> dict[tuple[int, int], bytes]:
    """Writes the messages that the node has intact to the file. Returns their digests, by place.

    It adds their default names to the findings, and labels each one that may be private.
    """
    copied: dict[tuple[int, int], bytes] = {}
    at, view = 0, findings.view
    while asked := places[at : at + FETCH_FIELDS]:
        slices = slices_at([(volume, *place) for place in asked])
        reply = await node.bulk.call(Fetch(slices.tobytes(), holders), timeout=CALL_WAIT)
        entries, offset = table_of(reply.value, ENTRY_WIDTH), 0
        found = _places(entries)
        for place, length, size in zip(
            found, entries[:, LENGTH], table.sizes(entries), strict=True
        ):
            message, is_open = reply.body[offset : offset + length], False
            with contextlib.suppress(BadRequest):  # No upload would take it either.
                findings.runs.add(name := simulation_name(grib.describe_stored(message).variable))
                is_open = view.project_by_keys(name) == "" and not view.projects_known
            file.writelines([message] if is_open else [RESCUE_LABEL, message])
            copied[place] = table.digest(message)
            offset += size
        at += asked.index(found[-1]) + 1 if found else len(asked)
    return copied


async def _recollect(gateway: GatewayConfig, credentials: Credentials) -> Reply[Memory]:
    peer = Peer(gateway.name, gateway.host, gateway.peer_port, credentials)
    with contextlib.closing(peer):
        return await peer.call(Recollect(), timeout=CALL_WAIT)


def _places(entries: Ints) -> list[tuple[int, int]]:
    return list(zip(entries[:, AT_COLUMN].tolist(), entries[:, AT_POSITION].tolist(), strict=True))


def _merged(copies: dict[NodeLink, Places]) -> Places:
    return {place: size for places in copies.values() for place, size in places.items()}
