# 1310. A delivered step is also listed as unreachable during maintenance

**Status.** Open.

**Found by.** Random histories with `--mirrors --maintenance`, seeds 162693 and 163709.

**How it showed.** A step at two sites was replaced by a higher attempt or partly withdrawn, and one of the sites went into maintenance. `all` delivered the right fields, but also listed them as `unreachable`. So an answer is refused, or called partial, without need.

**Cause.** Not established. A note of rival bytes that has outlived the old version would give this.

**Fix.** None yet.

**Tests.** `python -m checks.histories --seeds 162693:162694 --mirrors --maintenance` shows it.
