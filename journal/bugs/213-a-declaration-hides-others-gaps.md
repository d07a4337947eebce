# 213. One declaration hides the gaps of other series

**Status:** fixed.

**Found by** a model testing simulations.

**How it showed.** Member 3 was declared irregular, and member 1's lost day was then not listed for `number=all`. The same held for levels, joined runs, and forecasts that were declared by name.

**Cause.** The judge merged the schedules of a family or a join, and their declarations with them. `declare` dropped the date from a forecast's name.

**Fix.** A series shares its family's inferred spacing, but has only its own declarations. In a join, each run's schedule holds for the days that it has saved or has declared by date.
A member or level that is not stored borrows no declaration that its siblings show to be for others.
A day between two runs is due by both. A forecast's name gives the declaration its date.

A declaration holds for whole days. So one forecast's name is refused if the run has forecasts at other times of day, and the refusal says what to write instead.

**Cost.** A member that was excused only by another's declaration is now refused. A join with declarations works out one schedule for each run.

**Tests.** `tests/query/test_one_judge.py` and `tests/cluster/reading/test_snapshots.py`.
