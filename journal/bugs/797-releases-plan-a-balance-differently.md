# Two releases make different plans for a total of respiration

**Status.** Fixed. The fix of [753](753-respiration-refused-as-falling.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** The released client asked an upgraded lake for the `daily-total` of respiration, a heat flux and rain, and crashed with `IndexError`. So did the new client with a released lake. With respiration alone, the released client was told to upgrade the gateway.

**Cause.** Clients and sites each make the plan from one basis, and series are grouped by whether their totals can fall. That changed for some names, but the plan's format did not. So the processes numbered its parts differently.

**Fix.** A plan that subtracts such a total needs format 4.

**Cost.** Those statistics need an upgraded client and sites.

**Tests.** `tests/compatibility/test_earlier_releases.py`. Since format 7 no two releases run side by side, so the case cannot arise: see [one release at a time](../one-release-at-a-time.md).
