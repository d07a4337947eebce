# 1807. A site is created twice, from two machines

**Status.** Fixed.

**Found by.** A model that turned a known limit into a script.

**How it showed.** Before the deploy that follows `site create`, the command was run on another gateway's machine while the disks were unmounted. A whole answer then had 2 of 5 steps.

**Cause.** Only the first machine had a record of the creation.

**Fix.** The command asks each of the site's other gateways, and all must answer that neither they nor their machines know of one. It writes its own record before it gives the order, and refuses if it cannot. The gateway's folder is no place for the record, since it may be unmounted too.

**Cost.** All of a site's gateways must run when it is created, and the config's folder must be writable.

**Tests.** The last two of `tests/operations/test_unmounted_disks.py`.
