"""Takes each invalidation out in turn, in a copy of the source, and runs the tests that must fail.

python journal/prepared-selections/mutate.py [WORD]
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

PURE = ["tests/gateway/test_prepared.py", "tests/query/test_proofs.py", "-k", "fresh or proof"]
CLUSTER = "tests/cluster/reading/test_fresh_reads.py"
FIELDS, PLANS = "catalog/views/fields.py", "gateway/reading/planning/plans.py"
JUDGE, PROOF = "gateway/coordinator/judging.py", "query/completeness/proof.py"
STREAMS = "gateway/coordinator/site_streams.py"
ROUND = "await gateway.access.catch_up()\n            if"
REVOKED, SEEN = [CLUSTER, "-k", "revoked"], [CLUSTER, "-k", "seen_at_once"]
SCENES = ["tests/simulation/test_sites.py", "-k", "arrival"]
MUTATIONS = {
    "new variables": (FIELDS, "self._state.searchable.edition,", "0,"),
    "forgotten variables": (
        "query/match/index.py",
        "bool(variables)\n        leaving",
        "0\n        leaving",
    ),
    "publishing": (FIELDS, "self._state.projects_changed", "0"),
    "schedules": (FIELDS, "list(map(knowns, variables)),", "0,"),
    "which streams": (FIELDS, "groups, changed\n", "changed\n"),
    "changes in streams": (FIELDS, "groups, changed\n", "groups\n"),
    "a reloaded catalog": (PLANS, "self._kept.clear()", "pass"),
    "the reader's projects": (PLANS, "sorted(view.closed),", "0,"),
    "as_of": (PLANS, "view.as_of, sorted", "0, sorted"),
    "later orders": (PLANS, "sorted(view.later_orders)", "0"),
    "a plan's dates": (PLANS, "kept.times == times", "True"),
    "a ruling's dates": (JUDGE, "facts = request.packed_times,", 'facts = b"",'),
    "a ruling's results": (JUDGE, "kept[:3] == facts", "kept[:3:2] == facts[::2]"),
    "why steps have gone": (JUDGE, "[own.gone for own in histories]", "0"),
    "a proof's series": (PROOF, "(result.site, series,", "(result.site, len(series),"),
    "equal timelines": (PROOF, "_firsts(timelines),", "0,"),
    "equal schedules": (PROOF, "_firsts(cadences)", "0"),
    "runs that part": (PROOF, "if others or", "if"),
    "overlaps": (PROOF, "or overlap_in_part(", "or False and overlap_in_part("),
    "declared members": (PROOF, "if self.has_open_siblings else", "if False else"),
    "times that are due": (PROOF, "is_unbroken(asked, series) or", "True or"),
    "the round, for a token": ("gateway/http/common.py", ROUND, "pass\n            if", REVOKED),
    "the round, for a step": ("gateway/http/common.py", ROUND, "pass\n            if", SEEN),
    "what was known by then": (STREAMS, "arrived.known if arrived else None", "None", SCENES),
}

for name, (file, old, new, *chosen) in MUTATIONS.items():
    if all(word in name for word in sys.argv[1:]):
        with tempfile.TemporaryDirectory() as folder:
            path = shutil.copytree("src/cubelake", Path(folder, "cubelake")) / file
            assert path.read_text().count(old) == 1, name
            path.write_text(path.read_text().replace(old, new))
            tests = chosen[0] if chosen else PURE
            environment = os.environ | {"PYTHONPATH": folder}
            run = subprocess.run(["pytest", "-qx", *tests], env=environment, capture_output=True)
            print(f"{name}: {'caught' if run.returncode == 1 else 'NOT CAUGHT'}", flush=True)
