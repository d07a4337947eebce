# 1867. A cache rule blocks every deploy

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** After a site had been removed, a `cached_copies` rule that named a remaining site made every `federation init` fail.

**Cause.** The removed sites were saved with the lake's settings, which were checked against those sites alone.

**Fix.** They are saved without settings.

**Cost.** None.

**Tests.** `tests/security/test_returning_nodes.py`.
