"""Finds the restarted runs that some keys may mean, though the site knows them only by name."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from cubelake.model.run_names import words_for, words_in
from cubelake.runs import attempts
from cubelake.runs.record import RunName, RunRecord


class RestartedRuns:
    """It only grows."""

    def __init__(self, records: Iterable[RunRecord]) -> None:
        self._all: set[RunName] = set()
        self._by_word: defaultdict[str, set[RunName]] = defaultdict(set)
        for record in records:
            self.note(record)

    def __bool__(self) -> bool:
        return bool(self._all)

    def note(self, record: RunRecord) -> None:
        if attempts.is_restart(attempts.claims_in(record.claims)).any():
            self._all.add(record.run)
            for word in words_in(record.run.name):
                self._by_word[word].add(record.run)

    def fitting(self, choices: Mapping[str, Sequence[str]]) -> list[RunName]:
        found = self._all
        for words in words_for(choices):
            known = (self._by_word[word] for word in words if word in self._by_word)
            found = set[RunName]().union(*map(found.intersection, known))
        return sorted(found)
