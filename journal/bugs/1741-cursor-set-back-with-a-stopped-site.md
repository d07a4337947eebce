# 1741. Cursor set back with a stopped site

**Status.** Fixed.

**Found by.** A model checking a record of clients' calls.

**How it showed.** After `--end --stopped`, a named cursor gave again all the steps that were acknowledged during the maintenance.

**Cause.** Its moves were fetched once, like extensions.

**Fix.** A site that hears no whole backlog [holds its steps](../what-a-closed-site-is-owed.md), and fetches the rest when the stopped sites return.

**Cost.** The cursors of held simulations are refused meanwhile.

**Tests.** `a_stopped_sites_extension_and_cursor_arrive_when_it_returns` in `tests/simulation/backlog_scenes.py`.
