# A copy fails if a step expires or is withdrawn under it

**Status.** Fixed.

**Found by** the test of extreme inputs, which failed once on a loaded machine.

**How it showed.** `copy` got 503, or by the code 404, because one of its steps had just expired. The manual says that such steps stay behind. The Python client tries again after 503, but not after 404.

**Cause.** Only a round that met other bytes was planned again.

**Fix.** A round whose original has gone is planned again too, up to three times. Letting the test's client retry came first, and was undone, since it excused any 503.

**Cost.** None.

**Tests.** `tests/gateway/test_overtaken_copy.py`, without servers. On real processes it shows only if the step goes before the first line of progress, after which the client goes on by itself.
