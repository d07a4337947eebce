# 1740. Extension lost with a stopped site

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** A closed site's run was extended for a year. The maintenance ended with `--stopped`, and the run expired at its old time.

**Cause.** Extensions were fetched once, from the sites that answered then.

**Fix.** A site that hears no whole backlog [holds its steps](../what-a-closed-site-is-owed.md), and fetches the rest when the stopped sites return. A correction of a held step stays unconfirmed, and so is kept too.

**Cost.** Held steps use disk past their expiry.

**Tests.** `a_stopped_sites_extension_and_cursor_arrive_when_it_returns` in `tests/simulation/backlog_scenes.py`.
