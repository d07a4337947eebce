# A request gets restarted fields, though it reaches the site that took the restart

**Status.** Fixed. It came with `restart`, and was never released.

**Found by.** [A record of racing calls](../breaking-the-explicit-rules.md).

**How it showed.** A site with none of the run acknowledged a restart, while its link to the run's holder was cut. For about a second, until the news had gone round, a request through a third site got the old fields as a whole answer.

**Cause.** A result told only of the runs whose variables its site had. `supersede` had always come with a step, and a restart comes with none.

**Fix.** A result also lists the restarted runs whose names fit the request's keys. An index by the words of those names keeps that cheap. The first fix listed them for snapshots too, which a later restart could then spoil. The next two records showed that.

**Tests.** The last two tests of `tests/cluster/simulations/test_restarts.py`.
