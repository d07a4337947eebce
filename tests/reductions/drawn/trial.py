"""Puts drawn questions to a lake, and holds it to the referee.

For a long run: `python -m tests.reductions.drawn.trial FIRST_ARCHIVE ARCHIVES DRAWS_OF_EACH`.
"""

import sys
import tempfile
import warnings
from collections import Counter
from pathlib import Path

import numpy as np
import xarray as xr

import cubelake
from cubelake.local import LocalCluster
from tests.reductions.drawn.archives import draw_archive
from tests.reductions.drawn.interfaces import Interfaces
from tests.reductions.drawn.questions import draw_question
from tests.reductions.drawn.referee import judge

SHAPE = {"sites": ["kestrel", "orca"], "nodes": 3, "gateways": 1}
SETTINGS = {"threads": 2, "silence": 20, "site_deadline": 60}
CAUSES = {"senseless": ("means nothing", "has no total"), "falls": ("its packing explains",)}
CAUSES["no baseline"] = ("must be among the dates",)


class Trial:
    """Of one archive."""

    def __init__(self, cluster, folder, seed):
        self.seed, self.archive, self.lake = seed, draw_archive(seed), cluster.connect()
        self.interfaces = Interfaces(cluster, self.lake, folder)
        random = np.random.default_rng([1, seed])
        steps = self.archive.messages
        cut = random.integers(len(steps))
        for site, own in zip(SHAPE["sites"], (steps[:cut], steps[cut:]), strict=True):
            if messages := [message for step in own for message in step]:
                self.lake.ingest(messages, site, set={"expver": self.archive.name})
        if random.random() < 0.3:
            self.lake.seal()

    def draw(self, number):
        """Returns what was compared. Raises AssertionError where the lake is wrong."""
        random = np.random.default_rng([2, self.seed, number])
        self.question = question = draw_question(self.archive, random)
        quietly = warnings.catch_warnings(action="ignore", category=RuntimeWarning)
        with quietly, xr.set_options(use_numbagg=False):  # which would take every core
            verdict = judge(self.archive, question)
        try:
            result = self.lake.extract(question.request)
        except (cubelake.BadRequest, cubelake.Incomplete) as refusal:
            return self._refused(refusal, verdict)
        assert not verdict.reasons, f"answered, though {verdict.reasons}"
        [series] = result.series()
        assert np.array_equal(series.times, verdict.values.time), "the periods differ"
        self._compare(series, verdict, slice(None), slice(None))
        return ["answered", *self._through_others(series, random)]

    def _refused(self, refusal, verdict):
        found = [name for name, words in CAUSES.items() if any(w in str(refusal) for w in words)]
        reason = "incomplete" if isinstance(refusal, cubelake.Incomplete) else [*found, None][0]
        assert reason in verdict.reasons | verdict.excuses, f"refused for no true reason: {refusal}"
        if reason == "incomplete" and verdict.values is not None and "falls" not in verdict.excuses:
            for series in self.lake.extract(self.question.request, partial=True).series():
                times = verdict.values.get_index("time")
                at = times.get_indexer(series.times[series.whole])
                assert (at >= 0).all() and verdict.whole[at].all(), "a period is wrongly whole"
                self._compare(series, verdict, series.whole, at)
        return [f"refused: {reason}"]

    def _compare(self, series, verdict, rows, expected_rows):
        values, expected = series.values[rows], verdict.values.values[expected_rows]
        if self.question.box and not series.region:
            assert np.array_equal(np.sort(series.index), verdict.cells), "the cells differ"
            values = values[:, series.index.argsort()]
        if self.archive.holds == "direction":
            values = expected + (values - expected + 180) % 360 - 180 + 0 * values
        # An area's weights are rounded to 32 bits, and a trend in a day magnifies that.
        rounding = 1e-6 if {"area": "mean"} in self.question.stages else 1e-9
        trends = sum(stage.get("time") == "trend" for stage in self.question.stages)
        slack = rounding * verdict.scale * (1000 if trends else 1)
        np.testing.assert_allclose(values, expected, rtol=rounding, atol=slack)

    def _through_others(self, series, random):
        question = self.question
        at_points = question.points is not None and len(set(series.index)) == len(series.index)
        for name in Interfaces.REDUCING:
            fits = at_points or name in ("json", "csv", "parquet", "command_line")
            if fits and random.random() < (0.01 if name == "command_line" else 0.05):
                got = getattr(self.interfaces, name)(question.request)
                np.testing.assert_array_equal(got, series.values, name)
                yield name
        for name in Interfaces.PLAIN:
            if at_points and not question.linear and random.random() < 0.04:
                self.compare_plain(name, question.points[0], series.index[0])
                yield name

    def compare_plain(self, name, point, cell):
        """These lay out runs and members in their own ways, so the values are sorted."""
        got = getattr(self.interfaces, name)(self.archive, point).ravel()
        stored = self.archive.decoded[list(map(bool, self.archive.messages)), :, cell].ravel()
        np.testing.assert_array_equal(
            *(np.sort(own[~np.isnan(own)]) for own in (got, stored)), name
        )


def main(first, archives, draws):
    tally = Counter()
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "lake")) as cluster:
        cluster.up(**SHAPE, settings=SETTINGS)
        for seed in range(first, first + archives):
            trial = Trial(cluster, Path(name), seed)
            for number in range(draws):
                try:
                    tally.update(trial.draw(number))
                except Exception as error:
                    tally["WRONG"] += 1
                    cause = " ".join(str(error).split())[:400]
                    print(f"{seed}/{number} {trial.archive.kind}: {type(error).__name__}: {cause}")
                    print(f"    {trial.question.request}", flush=True)
    print(dict(sorted(tally.items())))
    return bool(tally["WRONG"])


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
