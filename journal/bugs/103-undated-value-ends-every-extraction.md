# 103. One odd value of `undated` ends every extraction

**Status:** fixed.

**Found by** a model testing access and bad input.

**How it showed.** A writer saved a GRIB1 message whose century is 0, or any field with `--set undated=yes`.
From then on every extraction of every run failed with 500, also after a withdrawal and a restart (B1).

**Cause.** Before an extraction, the planner checks that its dates pass over no undated field. It read a date from every
value of `undated` at the site, and raised on a negative year or on a word.

**Fix.** A value that does not begin with eight digits lies in no range of dates. So a lake that holds one serves again as it is.
`undated` can no longer be set, since the lake alone gives that key.

**Cost.** None in time. `--set undated=...` is refused.

**Tests.** `tests/cluster/writing/test_extreme_inputs.py`.
