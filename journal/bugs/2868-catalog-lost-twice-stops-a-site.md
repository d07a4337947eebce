# 2868. A SQLite catalog that is lost twice stops its site

**Status.** Open.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** The catalog was lost again just after it had been rebuilt. The site then refused every call until its gateways were restarted.

**Cause.** By reading, the second rebuild compares the nodes' log with entries that the first had loaded and not yet anchored.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** None yet.
