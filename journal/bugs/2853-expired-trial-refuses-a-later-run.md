# 2853. An expired trial makes `all` of a later run incomplete

**Status.** Open.

**Found by.** A model testing the fixes of requests.

**How it showed.** A trial with two variables had wholly expired. The real run was then saved with one of them, for the same dates and under another name. `param=all` and its view were refused, and the declaration that the error advised changed nothing. Version 0.4 answered.

**Cause.** The fix of [2653](2653-a-step-under-two-names-expires-by-halves.md) lists the expired part of a step under another name. A site's result does not say whether the two parts were ever readable together.

**Fix.** The wrong advice is gone, and `source` avoids the refusal. We kept the fix of 2653, since a short answer that is called whole is worse. Results would have to carry when each part was saved and when it expired, and that has not been tried.

**Cost.** None.

**Tests.** `tests/cluster/reading/test_expired_trials.py`, whose first test is expected to fail.
