# The withdrawal of a step that lies at two sites is seen half done

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** One of a step's two fields was corrected at another site, 60 ms away, and the step was then withdrawn. 40 of 148 reads during such withdrawals had only the corrected field. None did if the correction was at the step's own site.
The other field is listed as `withdrawn`, except under `param=all` if its variable has no readable step left ([768](768-all-omits-a-declared-variable-with-no-live-step.md)).
The promise: a request sees each step whole or not at all (B3).

**Cause.** By reading, `Amender._record` applies the order at its own site first, and then spreads it. An answer checks that its sites agree about attempts, but not that both have obeyed one withdrawal.

**Fix.** One was tried and undone. An order for several sites was made urgent, so that a site which had not obeyed it was told, and read again.
No read then had half a step, in 116. But while days were withdrawn in quick succession, 9 of 40 reads called a live site unreachable, which is [695](695-withdrawals-make-a-site-unreachable.md) again.

Now each result says which orders it has. A site that lacks one is told, and read again as of its first mark, with just those orders added (`gateway/coordinator/orders.py`).
That needs one round however many orders follow, and the answer's snapshot comes to the same orders. See [version identity](../version-identity.md).

**Cost.** Each result names its runs' last orders. A site that lags costs a relay and a second read.

**Tests.** `tests/cluster/simulations/test_withdrawing_a_split_step.py`.
