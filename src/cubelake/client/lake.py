"""The client's interface. Each method hands its work to `read`, `write` or one JSON call."""

import functools
import os
import random
import time
import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec

from cubelake.client.inputs.requests import (
    RequestLike,
    checked_units,
    encode_query,
    schedule_text,
    view_query,
)
from cubelake.client.net.connection import Endpoint
from cubelake.client.net.gateways import Endpoints, Recipe, target
from cubelake.client.net.tokens import checked_token
from cubelake.client.progress import Progress, reporting
from cubelake.client.read.assembly import assemble
from cubelake.client.read.download import (
    Download,
    GribBytes,
    download_bytes,
    download_file,
    save_download,
)
from cubelake.client.read.frames import Keys
from cubelake.client.read.subscription import Interest, Subscription
from cubelake.client.result import Result
from cubelake.client.results.regions import SentQuery
from cubelake.client.write.arrays import Arrays
from cubelake.client.write.options import (
    Expiry,
    WriteOptions,
    as_texts,
    attempt_number,
    expiry_text,
    keys_among,
)
from cubelake.client.write.orders import copy, release, seal_sites
from cubelake.client.write.step import Affinity, Step
from cubelake.errors import BadRequest, Conflict
from cubelake.host.extras import naming_extras
from cubelake.protocol.api import (
    NO_SUPERSEDE,
    Copied,
    CopyOrder,
    Cost,
    Credited,
    Declaration,
    Declared,
    Description,
    Extended,
    Extension,
    Listing,
    Publication,
    Published,
    Receipt,
    Reinstated,
    Reinstatement,
    Released,
    ReleaseOrder,
    Restarted,
    RestartOrder,
    Withdrawal,
    Withdrawn,
)
from cubelake.protocol.mirrors import Mirror, MirrorOrder, site_of
from cubelake.protocol.simulations import Simulations
from cubelake.protocol.status import ProjectUse
from cubelake.protocol.usage import USUAL_DAYS, Usage
from cubelake.protocol.zarr import ZARR_PATH, Chunks, StoreAddress
from cubelake.query import jsonable

if TYPE_CHECKING:
    import xarray
    from zarr.abc.store import Store

    from cubelake.client.imports.run import ImportReport
    from cubelake.client.stores.export import Exported
    from cubelake.geometry import Points


T = TypeVar("T")
Done = TypeVar("Done", Withdrawn, Reinstated)
PathLike = str | os.PathLike[str]
WRITERS_KEPT = 1024  # streams and parts whose gateway is remembered


class Lake:
    """Safe to share between threads. Wherever `site` is optional, it is the entry site."""

    def __init__(self, gateways: Endpoints, memory_limit: int | None = None) -> None:
        self._gateways, self._memory_limit = gateways, memory_limit
        self._own_turn = random.SystemRandom().getrandbits(32)
        self._affinity = functools.lru_cache(WRITERS_KEPT)(lambda site, turn: Affinity(turn))

    @property
    def site(self) -> str:
        return self._gateways.entry

    @property
    def sites(self) -> dict[str, list[str]]:
        """Each site's gateway URLs."""
        return {name: [each.url for each in own] for name, own in self._gateways.sites.items()}

    def __repr__(self) -> str:
        return f"<Lake of {', '.join(self.sites)}, entered by {self.site}>"

    def __reduce__(self) -> tuple:
        """The pickle holds the token."""
        return _unpickled, (self._gateways.recipe(), self._memory_limit)

    def __enter__(self) -> "Lake":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close idle connections."""
        self._gateways.close()

    def read_only(self) -> "Lake":
        """The same lake, with a token that can only read and lasts at most a day."""
        return Lake(self._gateways.for_reading(), self._memory_limit)

    def with_token(self, token: str) -> "Lake":
        """The same lake as another identity and job, sharing this one's connections."""
        return Lake(self._gateways.with_token(checked_token(token)), self._memory_limit)

    def without_filling_in(self) -> "Lake":
        """The same lake, but its partial answers list no keys in `filled_in`."""
        return Lake(self._gateways.without_filling_in(), self._memory_limit)

    def _in_one_call(self) -> "Lake":
        """For a chain of requests by `as_of`, which keep the first one's steps if those expire."""
        return Lake(self._gateways.in_one_call(), self._memory_limit)

    def call(self, method: str, path: str, body: Any = None, site: str | None = None) -> Any:
        """Any JSON call of the HTTP API, tried again like all others. `site` picks its gateways."""
        site = site and self._gateways.site_named(site)
        return self._gateways.json(object, method, path, body, site)

    def extract(
        self,
        request: RequestLike,
        partial: bool = False,
        *,
        feature: Any = None,
        reduce: Any = None,
        progress: Progress | bool | None = None,
        most_values: int | None = None,
        as_of: str | None = None,
        join: str | None = None,
        grid: Any = None,
        interpolation: str | None = None,
        units: Mapping[str, str] | None = None,
    ) -> Result:
        """Cut a feature out of every field that the request names.

        An answer of more than `most_values` raises TooLarge before its values arrive.
        With the `snapshot` of an earlier result as `as_of`, the lake is read as it was then.
        `join` names a key whose listed values make one series through time.
        `grid` and `interpolation` are as in the request.
        `units`, such as {"2t": "degC"}, converts those parameters' results.
        """
        began, wanted = time.perf_counter(), None if units is None else checked_units(units)
        query = encode_query(
            request, partial, feature, reduce, as_of, join, grid=grid, interpolation=interpolation
        )
        lake = self._in_one_call() if _may_seek_valid_cells(query) else self
        sent, moved = lake.with_valid_cells(query)
        with reporting(progress, "extracting") as report:
            read = functools.partial(
                assemble,
                progress=report,
                memory_limit=self._memory_limit,
                most_values=most_values,
                asked=SentQuery(query, self.download),
            )
            result = lake._gateways.read_frames("/v1/extract", sent, read)
        result.query = query
        if moved:
            from cubelake.client.read.valid_cells import check_moved

            check_moved(result, moved)
        if wanted:
            result.convert(wanted)
        result.seconds = time.perf_counter() - began
        return result

    def with_valid_cells(self, query: bytes) -> "tuple[bytes, Points | None]":
        """For `nearest: valid`, the query with its cells found, and its points. Else as it is."""
        if not _may_seek_valid_cells(query):
            return query, None
        with naming_extras("geo"):
            from cubelake.client.read.valid_cells import with_valid_cells

            return with_valid_cells(self._in_one_call(), query)

    @naming_extras("xarray")
    def open_dataset(
        self,
        selector: RequestLike,
        *,
        chunks: Any = None,
        feature: Any = None,
        partial: bool = False,
        as_of: str | None = None,
        units: Mapping[str, str] | None = None,
    ) -> "xarray.Dataset":
        """A lazy view of a simulation, by its name or a selector, as the lake is now."""
        from cubelake.client.lazy.view import LazyView

        return LazyView(self, selector, feature, partial, as_of, units).opened(chunks)

    @naming_extras("xarray")
    def zarr(
        self,
        selector: RequestLike,
        *,
        chunks: Chunks = "series",
        feature: Any = None,
        as_of: str | None = None,
        units: Mapping[str, str] | None = None,
    ) -> "Store":
        """A lazy view as a read-only Zarr store. `chunks` is `series`, `maps` or sizes by name."""
        from cubelake.client.stores.layout import ZarrLayout
        from cubelake.client.stores.store import LakeStore

        view = self.open_dataset(selector, feature=feature, as_of=as_of, units=units)
        return LakeStore(ZarrLayout.of(view, chunks))

    def zarr_url(
        self,
        selector: RequestLike,
        *,
        chunks: Chunks = "series",
        feature: Any = None,
        as_of: str | None = None,
        units: Mapping[str, str] | None = None,
    ) -> str:
        """The same store at an address, by which anyone can read just that, for a day."""
        query = view_query(self, selector, feature, as_of, units)
        order = msgspec.json.encode({"query": msgspec.Raw(query), "chunks": chunks})

        def ask(endpoint: Endpoint) -> str:
            with self._gateways.open(endpoint, "POST", ZARR_PATH, order) as exchange:
                return endpoint.url + exchange.read_json(StoreAddress).path

        return self._gateways.call(ask)

    @naming_extras("xarray")
    def export(
        self,
        selector: RequestLike,
        path: PathLike,
        layout: str = "cf",
        *,
        chunks: Chunks | None = None,
        float32: bool = False,
        feature: Any = None,
        units: Mapping[str, str] | None = None,
        progress: Progress | bool | None = None,
    ) -> "Exported":
        """Write a lazy view to disk as Zarr, in the layout `cf` or `anemoi`. A repeat resumes."""
        from cubelake.client.stores import anemoi, export

        if layout not in ("cf", "anemoi") or (layout == "anemoi" and chunks):
            raise BadRequest("the layouts are `cf`, which alone takes `chunks`, and `anemoi`")
        query = view_query(self, selector, feature, None, units)
        order = msgspec.json.encode([msgspec.Raw(query), layout, chunks or "maps", float32])
        with reporting(progress, "exporting") as report:
            folder = export.Export(Path(path).expanduser(), order, report)
            if not folder.is_whole:
                view = self.open_dataset(
                    selector, feature=feature, as_of=folder.snapshot, units=units
                )
                if layout == "anemoi":
                    anemoi.write_anemoi(folder, view)
                else:
                    export.write_cf(folder, view, chunks or "maps", float32)
        return folder.report()

    def download(
        self,
        request: RequestLike,
        path: PathLike | None = None,
        partial: bool = False,
        *,
        progress: Progress | bool | None = None,
        as_of: str | None = None,
        join: str | None = None,
    ) -> Download | GribBytes:
        """The original messages in key order: written to `path`, or else returned as bytes."""
        query = encode_query(request, partial, as_of=as_of, join=join)
        ask = functools.partial(self._gateways.read_frames, "/v1/download", query)
        with reporting(progress, "downloading") as report:
            if path is None:
                return ask(lambda got: download_bytes(got, report))
            file = Path(path).expanduser()
            return save_download(
                file, lambda draft: ask(lambda got: download_file(got, file, draft, report))
            )

    def cost(
        self,
        request: RequestLike,
        *,
        feature: Any = None,
        reduce: Any = None,
        join: str | None = None,
    ) -> Cost:
        """What an extraction would take, or without a feature a download. Nothing is read."""
        query = msgspec.Raw(encode_query(request, True, feature, reduce, join=join))
        return self._gateways.json(Cost, "POST", "/v1/cost", query)

    def keys(
        self,
        selector: RequestLike | None = None,
        partial: bool = False,
        *,
        as_of: str | None = None,
        whole: bool = False,
    ) -> Keys:
        """Every stored key that matches. A key left out of the selector matches anything.

        With `whole`, all that `extract` would lack counts as missing.
        """
        query = encode_query(selector or {}, partial, as_of=as_of)
        return self._gateways.read_frames(target("/v1/keys", whole=whole or None), query, Keys)

    def simulations(self, search: str | None = None, *, name: str | None = None) -> Simulations:
        """What exists, where, and until when. `search` takes words, and key=value.

        `name` gives that one simulation, with the keys that each parameter is stored under.
        """
        path = target("/v1/simulations", search=search, name=name)
        return self._gateways.json(Simulations, "GET", path)

    def ls(self) -> Listing:
        """Each site's streams."""
        return self._gateways.json(Listing, "GET", "/v1/streams")

    def status(self, site: str | None = None) -> dict[str, Any]:
        """What a gateway of the site reports for operators."""
        return self.call("GET", "/v1/status", site=site or self.site)

    @naming_extras()
    def ingest(
        self,
        paths_or_bytes: Any,
        site: str | None = None,
        expires: Expiry | None = None,
        stream: str | None = None,
        set: Mapping[str, Any] | None = None,
        *,
        grid: PathLike | None = None,
        replace_grid: bool = False,
        attempt: int | None = None,
        supersede: bool = False,
        replace: bool = False,
        dry_run: bool = False,
        project: str | None = None,
        part: int | None = None,
        of: int | None = None,
        schedule: Any = None,
        progress: Progress | bool | None = None,
    ) -> Receipt:
        """Save GRIB, NetCDF or Zarr: files, folders, bytes or Datasets, or an iterable of them.

        `grid` is a grid file, as for `add_grid`. It replaces another only once all are saved.
        A higher `attempt` replaces the whole steps that it brings, and `replace` corrects only
        these fields. `dry_run` says what would be hidden, and saves nothing. With `part` and `of`,
        each step waits for the other parts. `schedule` says at which times these variables are
        written. `supersede` is refused: call `restart`.
        Only the members of a `project` see it, until it is published.
        """
        from cubelake.client.write.ingest import ingest
        from cubelake.client.write.sources import flatten, holds_arrays, rereadable

        if supersede:
            raise BadRequest(NO_SUPERSEDE)
        site, grid = self._gateways.site_named(site), Path(grid).expanduser() if grid else None
        arrays = Arrays(self, site, as_texts(set), grid)
        sources = rereadable(paths_or_bytes) if grid else flatten(paths_or_bytes)
        in_grib = [one for one in sources if not holds_arrays(one)] if grid else []
        is_other_grid = False

        def save_grids(replace: bool, dry_run: bool = False) -> None:
            if grid and in_grib:
                from cubelake.client.write.grids import add_grid

                add_grid(self, grid, in_grib, options.site, replace, dry_run)
            arrays.save_grid_files(replace=replace, dry_run=dry_run)

        def once_read() -> None:
            nonlocal is_other_grid
            try:
                if not dry_run:
                    save_grids(replace=False)
            except Conflict:
                if not (is_other_grid := replace_grid):
                    raise
                save_grids(replace=True, dry_run=True)  # Any refusal comes before the fields.

        options = WriteOptions(
            site=self._gateways.site_named(site),
            stream=stream,
            expires=expires,
            overrides=keys_among(set),
            project=project,
            part=part,
            of=of,
            schedule=schedule,
            attempt=attempt,
            replace=replace,
            dry_run=dry_run,
        )
        with reporting(progress, "ingesting") as report:
            receipt = ingest(self._gateways, options, arrays.as_grib(sources), report, once_read)
        if is_other_grid:
            save_grids(replace=True)
        if not dry_run:
            arrays.save_credits()
        receipt.skipped = arrays.skipped
        return receipt

    @naming_extras("grib")
    def import_archive(
        self,
        source: PathLike,
        site: str | None = None,
        expires: Expiry | None = None,
        stream: str | None = None,
        set: Mapping[str, Any] | None = None,
        *,
        select: Mapping[str, Any] | None = None,
        worker: tuple[int, int] = (1, 1),
        project: str | None = None,
        compare_bytes: bool = False,
        dry_run: bool = False,
        progress: Progress | bool | None = None,
    ) -> "ImportReport":
        """Save what the site lacks of a folder, `s3://BUCKET/PREFIX` or `fdb:CONFIG`.

        A bad file raises nothing. The report names it, and then is not `is_whole`.
        """
        from cubelake.client.imports.run import Importer
        from cubelake.client.imports.selection import Selection
        from cubelake.client.imports.sources import files_of

        site, selection = self._gateways.site_named(site), Selection(select or {})
        options = WriteOptions(
            site=site,
            stream=stream,
            expires=expires,
            overrides=keys_among(set),
            project=project,
            part=None,
            of=None,
            schedule=None,
            attempt=None,
            dry_run=dry_run,
        )
        parts = self._gateways, self.keys, Arrays(self, site, as_texts(set)), options, selection
        with reporting(progress, "importing") as report:
            importer = Importer(*parts, report, worker=worker, compares_bytes=compare_bytes)
            return importer.run(files_of(source))

    @naming_extras()
    def add_grid(
        self, grid_file: PathLike, fields: Any, site: str | None = None, *, replace: bool = False
    ) -> list[str]:
        """Keep, for good, the coordinates of the unstructured grid that `fields` are on.

        `fields` is GRIB as for `ingest`, and one message is enough. Returns the grids' names.
        """
        from cubelake.client.write.grids import add_grid
        from cubelake.client.write.sources import rereadable

        site = self._gateways.site_named(site)
        return add_grid(self, Path(grid_file).expanduser(), rereadable(fields), site, replace)

    def step(
        self,
        site: str | None = None,
        stream: str | None = None,
        expires: Expiry | None = None,
        set: Mapping[str, Any] | None = None,
        part: int | None = None,
        of: int | None = None,
        *,
        attempt: int | None = None,
        supersede: bool = False,
        schedule: Any = None,
        project: str | None = None,
    ) -> Step:
        """A step to `put` messages in. It commits on a clean exit from `with`, and only then."""
        if supersede:
            raise BadRequest(NO_SUPERSEDE)
        options = WriteOptions(
            site=self._gateways.site_named(site),
            stream=stream,
            expires=expires,
            overrides=keys_among(set),
            project=project,
            part=part,
            of=of,
            schedule=schedule,
            attempt=attempt,
        )
        site = options.site
        if stream or part is not None:
            turn = zlib.crc32((stream or "").encode()) + (part or 0)
        else:  # only the gateway will know the stream's name
            turn = self._own_turn
        arrays = Arrays(self, site, as_texts(set))
        return Step(self._gateways, options, self._affinity(site, turn), arrays)

    def restart(
        self,
        selector: Mapping[str, Any] | str,
        attempt: int,
        *,
        site: str | None = None,
        dry_run: bool = False,
    ) -> Restarted:
        """Hide what lower attempts have saved in a range of a run, and keep them out of it.

        The selector names the run, members and times, such as `date=20300108/to/..`. It acts at
        every site, and `site` takes the order. `dry_run` only says what would be hidden.
        """
        named = self._as_name(selector) or jsonable(selector)
        order = RestartOrder(named, attempt_number(attempt), dry_run)
        return self._change(Restarted, "/v1/restarts", order, site)

    def extend(
        self,
        stream: str | Mapping[str, Any],
        expires: Expiry,
        site: str | None = None,
        first: int = 1,
        last: int | None = None,
    ) -> Extended:
        """Keep a simulation for longer: by its name or a selector, at every site or at `site`.

        `first` and `last` are sequences at one site, both included.
        """
        site = site or (None if (first, last) == (1, None) else self.site)
        steps = self._as_name(stream) or jsonable(stream)
        extension = Extension(steps, expiry_text(expires), first, last)
        return self._change(Extended, "/v1/expiry", extension, site)

    def copy(
        self,
        selector: Mapping[str, Any] | str,
        to: str,
        expires: Expiry | None = None,
        *,
        progress: Progress | bool | None = None,
    ) -> Copied:
        """Keep a run, given by its name or a selector, at the site `to` as well.

        That site draws it from the others. If this is stopped, call it again, and it goes on.
        """
        site, named = self._gateways.site_named(to), self._as_name(selector) or jsonable(selector)
        order = CopyOrder(named, None if expires is None else expiry_text(expires))
        with reporting(progress, "copying") as report:
            return copy(self._gateways, site, order, report)

    def mirror(
        self, selector: Mapping[str, Any] | str, to: str, expires: Expiry | None = None
    ) -> Mirror:
        """Have the site `to` keep copying what the selector fits. It returns at once."""
        site, named = self._gateways.site_named(to), self._as_name(selector) or jsonable(selector)
        order = MirrorOrder(named, None if expires is None else expiry_text(expires))
        return self._gateways.json(Mirror, "POST", "/v1/mirrors", order, site)

    def mirrors(self, site: str | None = None) -> list[Mirror]:
        """The mirrors that one site keeps, or all sites, and how far each lags."""
        sites = [self._gateways.site_named(site)] if site else self.sites
        ask = functools.partial(self._gateways.json, list[Mirror], "GET", may_divert=True)
        return [one for name in sites for one in ask(target("/v1/mirrors", site=name), None, name)]

    def end_mirror(self, mirror: Mirror | str) -> Mirror:
        """End a mirror, given as it was listed or by its id. Its copies stay until they expire."""
        name = mirror.id if isinstance(mirror, Mirror) else mirror
        site = self._gateways.site_named(site_of(name))
        return self._gateways.json(Mirror, "DELETE", target("/v1/mirrors", id=name), None, site)

    def release(
        self,
        selector: Mapping[str, Any] | str,
        site: str,
        *,
        dry_run: bool = False,
        progress: Progress | bool | None = None,
    ) -> Released:
        """Free one site's copy of a run, once other sites have verified theirs and keep it as long.

        Raises Conflict, and frees nothing, if any field has no sound copy at another site.
        """
        order = ReleaseOrder(self._as_name(selector) or jsonable(selector), dry_run)
        if not site:
            raise BadRequest("a release frees one site's copy: name that with `site`")
        with reporting(progress, "verifying") as report:
            return release(self._gateways, self._gateways.site_named(site), order, report)

    def withdraw(
        self,
        selector: Mapping[str, Any] | str,
        reason: str,
        *,
        site: str | None = None,
        free: bool = False,
        dry_run: bool = False,
    ) -> Withdrawn:
        """Take steps, or all of a named simulation, out of answers, at every site.

        Snapshots still read them, and `reinstate` brings them back. With `free`, whole steps expire
        after the lake's `keep_aside`. `dry_run` says what would be hidden, and changes nothing.
        `site` only chooses between rival versions. To free one site's copy, use `release`.
        """
        order = Withdrawal(self._as_name(selector) or jsonable(selector), reason, free)
        return self._as_first_seen(Withdrawn, "/v1/withdrawals", order, site, dry_run)

    def reinstate(
        self, selector: Mapping[str, Any] | str, *, site: str | None = None, dry_run: bool = False
    ) -> Reinstated:
        """Undo a withdrawal, for the fields that have neither expired nor been replaced since."""
        order = Reinstatement(self._as_name(selector) or jsonable(selector))
        return self._as_first_seen(Reinstated, "/v1/reinstatements", order, site, dry_run)

    def _as_first_seen(
        self,
        kind: type[Done],
        path: str,
        order: Withdrawal | Reinstatement,
        site: str | None,
        dry_run: bool,
    ) -> Done:
        """Looks first, so that a call which is held up cannot touch what was saved meanwhile."""
        order.dry_run = True
        seen = self._change(kind, path, order, site)
        if dry_run:
            return seen
        order.dry_run, order.as_of = False, seen.snapshot
        return self._change(kind, path, order, site)

    def _change(self, kind: type[T], path: str, order: object, site: str | None = None) -> T:
        """A change that names no site goes to the entry site, unless that is in maintenance."""
        site = site and self._gateways.site_named(site)
        path, taker = target(path, site=site), site or self.site
        return self._gateways.json(kind, "POST", path, order, taker, may_divert=not site)

    def declare(self, simulation: str | Mapping[str, Any], schedule: Any) -> Declared:
        """Say when a stored simulation, given by its name or a selector, was meant to write.

        `schedule` is as for `ingest`, and replaces what was inferred or declared for its dates.
        With "irregular", nothing is due. It holds at every site.
        """
        named = self._as_name(simulation) or jsonable(simulation)
        order = Declaration(named, schedule_text(schedule))
        return self._change(Declared, "/v1/schedules", order)

    def describe(
        self,
        simulation: str | Mapping[str, Any],
        *,
        title: str | None = None,
        institution: str | None = None,
        licence: str | None = None,
        citation: str | None = None,
    ) -> Credited:
        """Give a stored simulation its credits, at every site. An empty text removes one."""
        given = dict(title=title, institution=institution, licence=licence, citation=citation)
        credits: Any = {name: text for name, text in given.items() if text is not None}
        order = Description(self._as_name(simulation) or jsonable(simulation), credits)
        return self._change(Credited, "/v1/descriptions", order)

    def publish(self, simulation: str | Mapping[str, Any], site: str | None = None) -> Published:
        """Let every reader see a project's simulation, by its name or a selector, for good.

        With `site`, only that site's simulations are meant, and no other site has to answer.
        """
        order = Publication(self._as_name(simulation) or jsonable(simulation))
        return self._change(Published, "/v1/publications", order, site)

    def usage(self, site: str | None = None, days: int = USUAL_DAYS) -> Usage:
        """Requests and bytes by run, project and analyst, that one site took or all did."""
        path = target("/v1/usage", site=site and self._gateways.site_named(site), days=days)
        return self._gateways.json(Usage, "GET", path)

    def set_quota(self, project: str, bytes: int | None, site: str | None = None) -> ProjectUse:
        """Limit the GRIB that a project keeps at a site, as an admin. None removes the limit."""
        order, site = {"project": project, "bytes": bytes}, self._gateways.site_named(site)
        return self._gateways.json(ProjectUse, "PUT", "/v1/admin/quotas", order, site)

    def drain(self, node: str, site: str | None = None, drain: bool = True) -> dict[str, Any]:
        """Have a node's copies moved elsewhere. `drain=False` puts it back in service."""
        order = {"node": node, "drain": drain}
        return self.call("POST", "/v1/admin/drain", order, site or self.site)

    def maintenance(
        self,
        site: str,
        *,
        end: bool = False,
        stopped: Sequence[str] = (),
        still_closed: str | None = None,
    ) -> dict[str, Any]:
        """Take a site into maintenance, or with `end` out of it, despite any `stopped` sites.

        With `still_closed`, only tell the site that this other one has not left its maintenance.
        """
        names = [stopped] if isinstance(stopped, str) else list(stopped)
        order = {"end": end, "stopped": names, "still_closed": still_closed}
        return self.call("POST", "/v1/admin/maintenance", order, site)

    def accept_clocks(self, site: str | None = None) -> float:
        """Tell a site that its clocks are right after a jump. Returns the time that they show."""
        return self.call("POST", "/v1/admin/accept-clocks", {}, site or self.site)["time"]

    def seal(self, site: str | None = None, timeout: float | None = None) -> None:
        """Seal now whatever can be, at one site or all. Returns once its copies are freed."""
        seal_sites(self._gateways, [site] if site else self.sites, timeout)

    def issue_token(
        self,
        subject: str,
        role: str,
        site: str | None = None,
        lifetime: str = "30d",
        *,
        projects: Sequence[str] = (),
    ) -> dict[str, Any]:
        """A new token, as an admin. A `site` limits what it may change to that site."""
        order: dict[str, Any] = dict(subject=subject, role=role, site=site, lifetime=lifetime)
        if projects:
            order["projects"] = [projects] if isinstance(projects, str) else list(projects)
        return self.call("POST", "/v1/admin/tokens", order, self.site)

    def revoke(
        self, id: str | None = None, subject: str | None = None, *, keep_issued: bool = False
    ) -> dict[str, Any]:
        """Refuse one token, or a subject: its tokens so far, and its sign-ins until `readmit`.

        The tokens that were issued with those end too, unless you `keep_issued`.
        """
        given = {"id": id, "subject": subject, "keep_issued": keep_issued}
        order = {name: value for name, value in given.items() if value}
        return self.call("POST", "/v1/admin/revocations", order, self.site)

    def readmit(self, subject: str) -> dict[str, Any]:
        """Let a revoked subject sign in again. Its earlier tokens stay revoked."""
        return self.call("POST", "/v1/admin/readmissions", {"subject": subject}, self.site)

    def tokens(self) -> dict[str, Any]:
        """The unexpired `tokens` and sign-ins, as an admin, and what was `unreached`."""
        return self.call("GET", "/v1/admin/tokens", site=self.site)

    def subscribe(
        self,
        stream: str | Mapping[str, Any],
        site: str | None = None,
        after: int | str | None = None,
        cursor: str | None = None,
        timeout: float | None = None,
        *,
        feature: Any = None,
        reduce: Any = None,
    ) -> Subscription:
        """Each change of a simulation, given by its name or a selector, wherever it is.

        It starts at the beginning, after an event's position or sequence, or at the named cursor.
        With a feature, each event has its `result`.
        """
        site = site and self._gateways.site_named(site)
        followed = Interest.of(self._as_name(stream), stream, site, feature, reduce)
        extract = functools.partial(self.extract, partial=True)
        return Subscription(self._gateways, followed, after, cursor, timeout, extract)

    def _as_name(self, given: str | Mapping[str, Any]) -> str | None:
        """None for a selector. Text with = is one, unless a simulation has it as its name."""
        if not isinstance(given, str):
            return None
        if "=" not in given and not given.startswith("{"):
            return given
        names = (stream.name for site in self.ls().sites for stream in site.streams)
        return given if given in names else None


@functools.lru_cache(16)
def _unpickled(recipe: Recipe, memory_limit: int | None) -> Lake:
    """Shared, so that a worker's tasks reuse its connections."""
    return Lake(Endpoints.from_recipe(recipe), memory_limit)


def _may_seek_valid_cells(query: bytes) -> bool:
    return b'"nearest":' in query.lower()
