"""The stores that can hold a site's catalog, behind one interface."""

from pathlib import Path

from cubelake.catalog.stores.base import ENTRY_LIMIT, Checkpoint, LogStore, Page
from cubelake.catalog.stores.sqlite import SqliteStore
from cubelake.config import LakeConfig
from cubelake.errors import BadRequest


def open_store(config: LakeConfig, site: str, process_name: str) -> LogStore:
    """The site's store. Nothing is opened until the first call."""
    section = config.sites[site]
    if section.members:
        from cubelake.catalog.stores.etcd.client import EtcdClient
        from cubelake.catalog.stores.etcd.store import EtcdStore

        return EtcdStore(EtcdClient.for_site(config, site, process_name))
    if section.sqlite is None:
        raise BadRequest(f"site {site!r} has neither `members` nor `sqlite` for its catalog")
    return SqliteStore(Path(section.sqlite))
