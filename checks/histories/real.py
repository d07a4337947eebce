"""The player on real processes: a local cluster for each job, with a run for each history."""

import queue
import shutil
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from pathlib import Path

from checks.histories.calls import Call
from checks.histories.findings import Verdict
from checks.histories.playing import play
from checks.histories.stage import Stage
from cubelake.local import LocalCluster


class Clusters(ExitStack):
    def __init__(self, jobs: int) -> None:
        super().__init__()
        self.jobs = jobs
        self._idle: queue.SimpleQueue[Stage] = queue.SimpleQueue()

    def play(self, histories: list[tuple[int, list[Call]]]) -> Iterator[tuple[int, Verdict]]:
        """Each verdict with its history's place in the list, as they end."""
        with ThreadPoolExecutor(self.jobs) as pool:
            places = {pool.submit(self._play, *each): at for at, each in enumerate(histories)}
            try:
                for done in as_completed(places):
                    yield places[done], done.result()
            finally:
                pool.shutdown(cancel_futures=True)

    def _play(self, seed: int, history: list[Call]) -> Verdict:
        try:
            stage = self._idle.get_nowait()
        except queue.Empty:
            folder = Path(tempfile.mkdtemp(prefix="histories-"))
            self.callback(shutil.rmtree, folder)
            cluster = self.enter_context(LocalCluster(folder))
            stage = Stage(cluster.up(**Stage.shape(), links={"delay": 0.0}))
        try:
            return play(stage, history, seed)
        finally:
            self._idle.put(stage)
