"""The files of an archive, wherever it lies. Nothing here reads what is in them."""

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path, PurePath
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import parse_qsl

from cubelake.client.write.sources import holds_arrays
from cubelake.errors import BadRequest
from cubelake.grib.messages.files import is_hidden
from cubelake.host.extras import naming_extras

if TYPE_CHECKING:
    from cubelake.client.imports.s3 import S3Object

FDB, S3 = "fdb:", "s3://"


class SourceFile(NamedTuple):
    file: "Path | S3Object"
    extents: Sequence[tuple[int, int]] | None = None  # offsets and lengths, if only those count
    trouble: str = ""  # why it cannot be read

    @property
    def name(self) -> str:
        """Without its folders, which each worker may have mounted elsewhere."""
        return PurePath(str(self.file)).name


def files_of(source: str | os.PathLike[str]) -> list[SourceFile]:
    """Returns them in an order on which all workers agree."""
    text = os.fspath(source)
    if text.startswith(S3):
        with naming_extras("s3"):
            from cubelake.client.imports.s3 import objects_under

        return [SourceFile(one) for one in objects_under(text)]
    if text.startswith(FDB) or text.endswith((".yaml", ".yml")):
        return _in_fdb(text.removeprefix(FDB).removeprefix("//"))
    path = Path(text).expanduser()
    if not path.exists():
        raise BadRequest(f"{text} is neither a folder, a file, {S3}BUCKET/PREFIX nor {FDB}CONFIG")
    return list(_under(path))


def _under(path: Path) -> Iterator[SourceFile]:
    try:
        if not path.is_dir() or holds_arrays(path):
            yield SourceFile(path)
            return
        inside = sorted(path.iterdir())
    except OSError as error:
        yield SourceFile(path, trouble=f"it cannot be read: {error.strerror}")
        return
    if {path / "toc", path / "schema"} <= set(inside):
        raise BadRequest(
            f"{path} belongs to an FDB, whose files also hold fields that were overwritten."
            f" Give {FDB}CONFIG, with the FDB's config file"
        )
    for one in inside:
        yield from () if is_hidden(one) else _under(one)


def _in_fdb(address: str) -> list[SourceFile]:
    """Its listing leaves out the fields that were overwritten."""
    config, _, query = address.partition("?")
    if config and not Path(config).is_file():
        raise BadRequest(f"the FDB's config {config} does not exist")
    try:
        import pyfdb
    except ImportError as error:
        raise BadRequest("reading an FDB needs pyfdb: pip install pyfdb") from error
    extents = defaultdict[str, list[tuple[int, int]]](list)
    selection = {key: values.split("/") for key, values in parse_qsl(query)}
    try:
        for field in pyfdb.FDB(Path(config) if config else None).list(selection):
            if field.uri.scheme() not in ("", "file"):
                raise BadRequest("the FDB is remote: import it on a machine that mounts its files")
            extents[field.uri.path()].append((field.offset(), field.length()))
    except RuntimeError as error:
        raise BadRequest(f"the FDB cannot be listed: {error}") from error
    return [SourceFile(Path(path), sorted(own)) for path, own in sorted(extents.items())]
