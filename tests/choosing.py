"""The tests of `--quick`: the cheapest ones, and those that have most to do with a change.

Nearly every test with a lake runs the same few hundred modules, so imports and coverage tell
little. Words do: tests and the code that they are about use the same rare ones.
"""

import functools
import math
import re
import subprocess
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parent.parent
CHEAPEST, RELATED = 0.05, 0.18  # shares of the whole suite's time
LONGEST = 0.008  # share of it, above which a unit is run only if its own file has changed


def changes_since(revision):
    """By path, the lines that differ in the working tree, with their surroundings."""
    base = _git("merge-base", revision, "HEAD").strip()
    changed = _git("diff", "--name-only", "--no-renames", base).splitlines()
    new = _git("ls-files", "--others", "--exclude-standard").splitlines()
    return {path: _git("diff", "--unified=8", base, "--", path) for path in changed} | {
        path: (ROOT / path).read_text(errors="replace") for path in new if path.endswith(".py")
    }


def choose(units, changes):
    """Keeps their order."""
    total = sum(unit.seconds for unit in units)
    chosen = {unit.name for unit in units if unit.file in changes}
    texts = {file: (ROOT / file).read_text() for file in {unit.file for unit in units}}
    place = places(texts, changes)

    def fill(ranked, share):
        room = share * total
        for unit in ranked:
            if unit.name not in chosen and unit.seconds <= min(room, LONGEST * total):
                chosen.add(unit.name)
                room -= unit.seconds

    fill(sorted(units, key=lambda unit: unit.seconds / len(unit.items)), CHEAPEST)
    fill(sorted(units, key=lambda unit: (place[unit.file], unit.seconds)), RELATED)
    return [unit for unit in units if unit.name in chosen]


def places(texts, changes):
    """Each test file's best place in the ranking of any changed file, or of the whole change."""
    tests = {file: _words(file, text) for file, text in sorted(texts.items())}
    having = Counter(word for words in tests.values() for word in words)

    def weighed(words):
        weights = {
            word: (1 + math.log(count)) * math.log(len(tests) / having[word])
            for word, count in words.items()
            if word in having
        }
        length = math.hypot(*weights.values()) or 1
        return {word: weight / length for word, weight in weights.items()}

    tests = {file: weighed(words) for file, words in tests.items()}
    each = [_words(path, lines) for path, lines in changes.items()]
    best = dict.fromkeys(tests, len(tests))
    for change in map(weighed, [*each, sum(each, Counter())]):
        likeness = {
            file: sum(change[word] * own[word] for word in sorted(change.keys() & own.keys()))
            for file, own in tests.items()
        }
        for place, file in enumerate(sorted(tests, key=lambda file: -likeness[file])):
            best[file] = min(best[file], place)
    return best


@functools.cache
def _words(path, text):
    """Whole names, and the stems of their parts. A path counts as often as a file's topic would."""
    names = re.findall(r"[A-Za-z_]{3,}", f"{path} " * 8 + text)
    parts = (part for name in names for part in re.findall(r"[A-Z]?[a-z]{3,}|[A-Z]{3,}", name))
    return Counter(names) + Counter(part.lower()[:6] for part in parts)


def _git(*arguments):
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True, errors="replace")
