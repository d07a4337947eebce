# A mirror's trouble tells every reader a project's quota

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** A mirror of a published run reached the quota. `/v1/mirrors` and `/v1/status` then gave the project's name, use and quota to all.

**Cause.** The error's text went to all who may read the mirror's runs.

**Fix.** Only those who are in all the owner's projects get it.

**Cost.** Others see only that there is trouble.

**Tests.** `tests/security/test_every_route.py`.
