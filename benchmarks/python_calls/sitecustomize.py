"""In a gateway that has this folder on its path, a signal starts a count, and the next ends it."""

import json
import os
import signal
import sys
from collections import Counter
from pathlib import Path
from types import CodeType, FrameType

counts = Counter[CodeType]()


def count(frame: FrameType, event: str, _: object) -> None:
    if event == "call":
        counts[frame.f_code] += 1


def start_or_end(*_: object) -> None:
    if not sys.getprofile():
        counts.clear()
        sys.setprofile(count)
        return
    sys.setprofile(None)
    lines = [(code.co_filename, code.co_qualname, calls) for code, calls in counts.items()]
    (draft := Path(os.environ["CALL_COUNTS"], f"{os.getpid()}.draft")).write_text(json.dumps(lines))
    draft.rename(draft.with_suffix(".json"))


if any("-gateway-" in argument for argument in sys.orig_argv):
    signal.signal(signal.SIGUSR1, start_or_end)
