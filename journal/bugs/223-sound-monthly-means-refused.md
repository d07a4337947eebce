# 223. Sound monthly means are refused

**Status:** fixed. The other three cases are a true limit.

**Found by** a model reviewing the release.

**How it showed.** Twelve monthly means with steps such as `0-744` were refused for `step=all`. Version 0.2 served them. So it did members with different time steps, a late parameter, and a run with one stray step.

**Cause.** Each month's length was taken for a step that every month owes. The other three send the same bytes as a run that has lost fields.

**Fix.** If every step of a mean or total is the length of its calendar months, only that step is due for each date.
The other three stay refused until a writer declares them, which the refusal spells out. Serving them would call a loss whole.

**Why the lake cannot know.** It sees only uploads, and each sound run has a faulty twin that makes the very same calls with the very same bytes:

| Sound | Faulty |
| --- | --- |
| Member 2 is written every other day | Its job wrote daily, and the uploads of every other day failed |
| A parameter is switched on in July | Its files up to June were never sent |
| One extra step was wanted at 01:00 | The output is hourly, and only the midnights and that step arrived |

No GRIB key says what a job meant to write, so any rule gives both twins one verdict. It must be the refusal, since the other would be a silent loss. Only the writer's declaration parts them.

**Cost.** None.

**Tests.** `tests/query/test_one_judge.py`, which requires the three refusals, and that the printed declaration ends each.
