# 1757. Three refusals during a maintenance

**Status.** Open. Nothing is lost, and no answer is wrong.

**Found by.** Reading the manual.

**How it showed.** If every other gateway restarts while the site is off, `all` needs `--still-closed`. Once a field of the site has changed, snapshots lack the site. A subscriber waits at a step that replaces bytes which only the site has.

**Cause.** A gateway that starts cannot know whether it was named as stopped. The account's later changes have no entries or numbers until the site logs them. See [the design](../maintenance.md).

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `tests/simulation/open_maintenance_scenes.py` is expected to fail.
