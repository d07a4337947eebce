"""Runs a trial of benchmarks/under_load.py with one constant changed at a time, in the source.

python journal/read-cost/ablate.py DIR TRIAL[:NAME=VALUE]... -- OPTIONS
"""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
FOLDERS = [ROOT / "src/cubelake" / name for name in ("gateway", "flow", "membership")]


def changed(source, name, value):
    """Adds a line after the one that first sets the constant."""
    return re.sub(
        rf"^( *)(\w+, )*{name}(, \w+)* = .*\n",
        rf"\g<0>\1{name} = {value}\n",
        source,
        count=1,
        flags=re.M,
    )


folder, *rest = sys.argv[1:]
end = rest.index("--")
sources = {path: path.read_text() for own in FOLDERS for path in own.rglob("*.py")}
for variant in rest[:end]:
    trial, _, change = variant.partition(":")
    edits = {p: changed(s, *change.split("=")) for p, s in sources.items()} if change else {}
    edits = {path: text for path, text in edits.items() if text != sources[path]}
    assert edits or not change, variant
    try:
        for path, text in edits.items():
            path.write_text(text)
        command = [sys.executable, ROOT / "benchmarks/under_load.py", folder, trial]
        done = subprocess.run([*command, *rest[end + 1 :]], capture_output=True, text=True)
        print(change or "as it is", " ".join(done.stdout.split()), done.stderr[-200:], flush=True)
    finally:
        for path in edits:
            path.write_text(sources[path])
