# 2660. Leads that were not followed

**Status.** Open. Some may not be faults.

**Found by.** Models testing the clients, the core and the operator's tools.

**How it showed.** Each was seen once or only read in the code, and none has a test.

- A step of 900 s that is saved while all a site's clocks are 1,800 s behind expires when they return. That is the expiry which its receipt states.
- By reading, stamps stay in the future after a jump of the clocks, so a restored site may use one twice.
- With `site`, a mask that is ambiguous while all sites answer is taken from another site once one is dead.
- A correction that is retried may list nothing as hidden.
- A dry run skips the comparison of cell areas, and so does a client of 0.4.
- On the web page, running totals in two calendars from 31 January get one field too many.
- Behind nginx's default `Host`, EDR's links name the gateway's own address.
- `extract -o` replaces a symbolic link, and leaves its target old. `--cost` ignores `--as-of`. Some wrong arguments exit with 1, and not 2.

**Cause.** Not known.

**Fix.** None has been tried. Earlier leads were settled:

| Lead | Outcome |
| --- | --- |
| A new client misdates a total at a lake of 0.4 | It did not show in 900 requests |
| A mean in two stages differs from that of 0.4 | It has the manual's weighting |
| A partial answer's snapshot comes back whole | [2836](2836-partial-snapshot-comes-back-whole.md) |
| A restored site accepts a revoked token for a moment | It repeated. After a restore from files, the site now waits for the others ([1755](1755-restored-site-forgets-its-maintenance.md)), and the tester's script passed in the one run that we made. After a snapshot it is [1851](1851-cut-off-site-accepts-a-revoked-token.md) |
| An answer that is partial for a silent site's rival comes back whole with `as_of` | [3105](3105-snapshot-forgets-a-silent-rival.md) |
| `publish`, `reinstate` and takeovers have the race of 2863 | [No run is saved in doubt](../no-project-in-doubt.md) any more |
| An undone drain returns | [2834](2834-undone-drain-returns.md) |
| A rescue's file with two attempts is refused | Bug 2746 |
| A journal that cannot be verified stops scrubbing | Bug 2743 |
| Repair does not read back what it wrote | Shards are read back, and copies are checked as those of ingest are |

**Cost.** None.

**Tests.** None.
