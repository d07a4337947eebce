"""Output files appear whole or not at all."""

import contextlib
import shutil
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
            if path.is_dir():
                shutil.rmtree(path)
            draft.replace(path)
    except OSError as error:
        raise BadRequest(f"cannot write {path}: {error.strerror or error}") from error
