# A reinstated version can be read after its successor's receipt

**Status.** Fixed before any release.

**Found by** `test_other_bytes_that_race_a_reinstatement_at_another_site_leave_one_version`, in two of three full runs.

**Cause.** A commit that saves a withdrawn key anew supersedes the old version by an order. That order spread only in the background, so a site that had just reinstated the version served it for a moment longer.

**Fix.** An upload spreads any order that its commit gave before it answers. With the two calls up to 0.3 s apart, 15 of 120 races showed both versions before, and none after.

**Cost.** Such an upload waits for one more exchange with the other sites.
