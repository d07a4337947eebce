"""Output files appear whole or not at all."""

import contextlib
import os
import shutil
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cubelake.errors import BadRequest


@contextlib.contextmanager
def drafting(path: Path, like: Path | None = None) -> Iterator[Path]:
    """Yields a path to write, which replaces `path` on a clean exit.

    It keeps the access rights of `path`, or of `like` if it is new.
    """
    if path.exists() and not (path.is_file() or (path / "zarr.json").is_file()):
        raise BadRequest(f"cannot write {path}: it exists, and is neither a file nor a Zarr store")
    try:
        with tempfile.TemporaryDirectory(prefix=".cubelake-", dir=path.parent) as folder:
            draft = Path(folder, path.name)
            yield draft
            if model := next((own for own in (path, like) if own and own.exists()), None):
                _copy_rights(model, draft)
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


def _copy_rights(old: Path, new: Path) -> None:
    status = old.stat()
    shutil.copystat(old, new)  # with its access control list
    os.utime(new)
    mode = stat.S_IMODE(status.st_mode)
    mode |= (mode & 0o444) >> 2 if new.is_dir() and not old.is_dir() else 0
    try:
        if new.stat().st_gid != status.st_gid:
            os.chown(new, -1, status.st_gid)
    except PermissionError:  # The rights of that group must not go to another.
        mode &= ~stat.S_IRWXG
    new.chmod(mode)
