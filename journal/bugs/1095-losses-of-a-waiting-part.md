# 1095. The losses of a volume with only a waiting part cannot be counted

**Status:** fixed. It is in 238e1e2e.

**Found by** tracebacks in the logs of the promise check, seed 1091, while [breaking the full site](../breaking-the-full-site.md). The judge does not read logs.

**How it showed.** The survey of losses failed with `ZeroDivisionError`.

**Cause.** It sizes its reads by the volume's mean field. A volume's counts leave out the parts of unfinished steps, so they can be zero while it has fields to keep.

**Fix.** The mean includes those parts.

**Tests.** The last of `tests/gateway/test_loss_survey.py`.
