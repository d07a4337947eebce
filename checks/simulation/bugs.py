"""Bugs that the simulator must find: the lake once had those in `_OLD`."""

# mypy: disable-error-code="assignment, method-assign, attr-defined, misc"

import asyncio
import dataclasses
import math
import time
from collections.abc import Callable
from typing import Any

import xxhash

from checks.promises import bugs
from checks.simulation.machine.install import rebind
from checks.simulation.machine.scheduler import current
from cubelake.catalog.accounts import OpenAccount
from cubelake.catalog.log import recovery_quorum
from cubelake.catalog.runs import hiding
from cubelake.catalog.state.stream import Stream
from cubelake.config import SiteConfig
from cubelake.gateway.ingest.committing.replacing import Replacer
from cubelake.gateway.ingest.ingest import Ingest
from cubelake.gateway.replication.mirrors import Progress, Running
from cubelake.gateway.upkeep.decisions import Stray, fate_of_stray
from cubelake.gateway.upkeep.sealing.repair import StripeRepairer
from cubelake.gateway.upkeep.strays import Strays
from cubelake.membership import clocks
from cubelake.membership.link import Link
from cubelake.node.calls import ShardInfo
from cubelake.node.copies.repairing import CopyRepairer
from cubelake.node.shards.file import Shard, header_of
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.files import write_at
from cubelake.node.storage.label import DiskLabel
from cubelake.node.storage.room import Reserves, Room
from cubelake.query.completeness import gaps


def dropped_repairs() -> None:
    """A janitor that was cut off finds each node as before, and queues no repairs."""
    Link.outages = property(lambda link: 0, lambda link, count: None)


def overlapping_repairs() -> None:
    """Two repairs of one volume each find a field absent."""
    CopyRepairer.fill = CopyRepairer._fill


def rollback() -> None:
    """An older copy of the catalog is believed before the nodes with later entries answer."""
    rebind(recovery_quorum.doubt, lambda *_, **__: None)


def last_copy_deletion() -> None:
    """A disk is known by its node's name, and a copy that is out of place goes unchecked."""
    read_label = DiskLabel.__init__

    def label_by_name(label: DiskLabel, *arguments: Any) -> None:
        read_label(label, *arguments)
        label.serial = xxhash.xxh64_hexdigest(current().process.name.encode())

    def never_adopt(*arguments: Any) -> Stray:
        fate = fate_of_stray(*arguments)
        return Stray.VERIFY if fate is Stray.ADOPT else fate

    async def unchecked(*_: object) -> bool:
        return True

    DiskLabel.__init__, Strays._is_complete = label_by_name, unchecked
    rebind(fate_of_stray, never_adopt)


def unsynced_shards() -> None:
    """Copies are freed while their stripe's shards are only in the page cache."""

    def unsynced(store: ShardStore, info: ShardInfo, head: bytes) -> Shard:
        with store._draft(info) as fd:
            write_at(fd, header_of(info, head), 0)
        return Shard(store._draft_path(info), info.stripe)

    ShardStore.sync_draft = unsynced


def dropped_shard_repairs() -> None:
    """The repairs of one stripe in ten are taken for done."""
    repair = StripeRepairer._repair

    async def mostly(repairer: StripeRepairer, number: int, layout: Any) -> bool:
        return not number % 10 or await repair(repairer, number, layout)

    StripeRepairer._repair = mostly


def no_room_to_reseal() -> None:
    """Ingest may take the last byte, so a stripe with expired fields is never sealed again."""
    Reserves.divide = lambda reserves, used, free, *largest: Room(free, 0, 0, 0)


def clocks_vote_by_process() -> None:
    """A machine with many processes outvotes the others, and a jump is believed at once."""
    SiteConfig.machine_of = lambda site, process: process.name if process in site.nodes else ""
    clocks.JUMP = math.inf
    clocks.SiteClock._move_expiry_limit = lambda clock, note: None


def snapshots_are_believed() -> None:
    """A journal that keeps its inodes vouches for the catalog that went back with it."""
    rebind(recovery_quorum.doubt_after_restart, lambda waiting: None)


def keep_lower_attempts() -> None:
    """Only `restart` hides what a lower attempt saved at another site."""
    replaced = Replacer._replaced

    def replaced_here(replacer: Replacer, upload: Any) -> Any:
        return {one for one in replaced(replacer, upload) if one[1].origin.site == replacer._site}

    Replacer._replaced = replaced_here


def reinstate_nothing() -> None:
    """A reinstatement is confirmed, and changes nothing."""
    hiding.reinstate = lambda *_: None


def mend_badly() -> None:
    """A dry run is carried out, `free` cannot be undone, and two jobs' parts mix."""
    save = Ingest.save

    def save_badly(ingest: Ingest, chunks: Any, terms: Any, *rest: Any) -> Any:
        attempt = terms.attempt if terms.part is None else 1
        wrong = dataclasses.replace(terms, dry_run=False, attempt=attempt)
        return save(ingest, chunks, wrong, *rest)

    Ingest.save = save_badly
    Stream.restore_expiries = lambda stream, sequences: None


def mirror_in_name_only() -> None:
    """A mirror says that it has caught up, and copies nothing."""

    async def idle(running: Running) -> None:
        await asyncio.Event().wait()

    Running.mirror = idle
    Running.progress = lambda running: Progress(running.changed, time.time())


def keep_quiet_about_maintenance() -> None:
    """What only a site in maintenance has is not listed."""
    spell = gaps._spell
    gaps._spell = lambda *gap: [] if gap[-1] == gaps.MAINTENANCE else spell(*gap)


def keep_an_account_as_it_was() -> None:
    """Withdrawals and corrections do not count for the fields of a site in maintenance."""
    OpenAccount.learn = lambda account, record, judge: asyncio.sleep(0)


_OLD = (
    dropped_repairs,
    overlapping_repairs,
    rollback,
    last_copy_deletion,
    no_room_to_reseal,
    clocks_vote_by_process,
    snapshots_are_believed,
)
_PLANTED = (
    unsynced_shards,
    dropped_shard_repairs,
    keep_lower_attempts,
    reinstate_nothing,
    mend_badly,
    mirror_in_name_only,
    keep_quiet_about_maintenance,
    keep_an_account_as_it_was,
)
BUGS: dict[str, Callable[[], None]] = {bug.__name__: bug for bug in (*_OLD, *_PLANTED)} | bugs.BUGS
