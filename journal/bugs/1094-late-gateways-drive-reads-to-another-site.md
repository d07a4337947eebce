# 1094. Gateways that are late in turn drive reads to another site

**Status:** fixed. It is in 238e1e2e.

**Found by** the promise check, seed 1091, on starved cores, while [breaking the full site](../breaking-the-full-site.md).

**How it showed.** Lynx had no fault but a cut link to Kestrel. Yet four of its clients' reads were told that Lynx was unreachable. The answers were refused or marked partial, and none was wrong.

**Cause.** A client leaves a gateway that is silent for 0.2 s for another of the same site. It then ranked that gateway as a failed one, behind those of all other sites. Both of Lynx's were late in turn, so its reads went to Kestrel.

**Fix.** A late gateway goes behind its own site's others only. If all of the site's were late, the call begins again there.

**Tests.** The two tests of late gateways in `tests/client/test_gateways.py`.
