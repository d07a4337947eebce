"""Small files that are never seen half written."""

import errno
import os
from pathlib import Path


def write_whole(path: Path, content: bytes, *, mode: int = 0o666, sync: bool = True) -> None:
    """The file keeps its old mode, as far as `mode` allows. Without `sync`, a power loss can leave
    the name with its old content or none."""
    from cubelake.runtime import runtime  # A client reads configs, and has no runtime.

    draft = path.with_name(path.name + ".draft")
    draft.unlink(missing_ok=True)
    mode &= path.stat().st_mode if (is_replaced := path.exists()) else mode
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        if is_replaced:
            draft.chmod(mode)  # whatever the umask is
        file.write(content)
        if sync:
            file.flush()
            runtime().fsync(file.fileno())
    draft.replace(path)
    if sync and os.name == "posix":
        sync_names(path.parent)


def sync_names(folder: Path) -> None:
    from cubelake.runtime import runtime

    fd = os.open(folder, os.O_RDONLY)
    try:
        runtime().fsync(fd)
    except OSError as error:
        if error.errno != errno.EINVAL:  # by which a file system says that folders need no sync
            raise
    finally:
        os.close(fd)


def write_private(path: Path, content: bytes) -> None:
    """The file is never readable by others, not even for a moment."""
    write_whole(path, content, mode=0o600)
