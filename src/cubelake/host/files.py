"""Small files that are never seen half written."""

import os
from pathlib import Path


def write_whole(path: Path, content: bytes, *, mode: int = 0o666, sync: bool = True) -> None:
    """Without `sync`, a power loss can leave the name with no content."""
    from cubelake.runtime import runtime  # A client reads configs, and has no runtime.

    draft = path.with_name(path.name + ".draft")
    draft.unlink(missing_ok=True)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(content)
        if sync:
            file.flush()
            runtime().fsync(file.fileno())
    draft.replace(path)


def write_private(path: Path, content: bytes) -> None:
    """The file is never readable by others, not even for a moment."""
    write_whole(path, content, mode=0o600)
