# 2854. A copy of a run's constants makes `all` incomplete

**Status.** Open.

**Found by.** A model testing the fixes of requests.

**How it showed.** A rolling run had its constants under their own name, with a copy at a second site. Once their date had expired from its series, `param=all, date=all` was refused. Version 0.4 did the same.

**Cause.** A constant at another site counts as the rest of the expired step.

**Fix.** We tried counting no constant so. That called a step whole whose other half was its variable's only step at another site, so we took it back.

**Cost.** None.

**Tests.** `test_nor_is_their_copy_at_another_site` in `tests/query/test_one_judge.py` is expected to fail.
