# Quarterly means were saved as monthly ones

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** CMIP's monthly means went through xarray's `resample(time="QE").mean()`. The first quarter's mean was saved as March's.

**Cause.** Without bounds, the period came from the attribute `frequency`, which xarray keeps.

**Fix.** That attribute counts only if every time lies in the middle half of its period, as in CMIP. Otherwise the writer must give `timespan`.

**Cost.** A rolling mean keeps its times, and still passes for the means that it was made of.

**Tests.** `tests/cf/test_meanings.py`.
