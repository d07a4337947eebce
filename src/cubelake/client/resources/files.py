"""Output files appear whole or not at all."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cubelake.errors import BadRequest


@contextlib.contextmanager
def drafting(path: Path) -> Iterator[Path]:
    """Yields a path to write, which replaces `path` on a clean exit."""
    if path.exists() and not (path.is_file() or (path / "zarr.json").is_file()):
        raise BadRequest(f"cannot write {path}: it exists, and is neither a file nor a Zarr store")
    try:
        with tempfile.TemporaryDirectory(prefix=".cubelake-", dir=path.parent) as folder:
            draft = Path(folder, path.name)
            yield draft
            old = Path(folder, path.name + ".old")
            try:
                if path.is_dir():
                    path.rename(old)  # It is deleted with the folder, once nobody can open it.
                draft.replace(path)
            finally:
                if old.exists() and not path.exists():
                    old.rename(path)
    except OSError as error:
        raise BadRequest(f"cannot write {path}: {error.strerror or error}") from error
