# 217. The lazy view and `keys` call whole what `extract` refuses

**Status:** fixed.

**Found by** a model that checked a record of requests.

**How it showed.** A view of ten listed days had six, and called itself whole. A member that stopped early was NaN, with no mark.

**Cause.** A whole listing looked only for holes between a series' own ends.

**Fix.** It is judged as the extraction that has `all` for each key left out. It differs only in never having to choose between grids or other soft keys.

**Cost.** A view with dates beyond the stored part needs `partial=True`, as `extract` does. A level that only an unnamed member has is noticed only if the selector says `levelist=all`.

**Tests.** `tests/query/test_one_judge.py` compares both on 200 random lakes.
