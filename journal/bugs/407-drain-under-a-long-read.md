# A drain broke a read that began before an expiry

**Status.** The drain is fixed. Four downloads of 55 that were [refused on slow disks](../sharing-disks.md) showed no fault when tried again. For 100 s, three readers downloaded steps around their expiry while nodes were paused in turn. 2,003 downloads were whole and exact. The other 1,748 were refused as `expired`, and none listed more fields than had passed their stated expiry. Real slow disks were not tried.

**Found by.** A model testing the storage core.

**How it showed.** Fields expired during a slow download, and their three nodes were drained. The download ended after 20 of 160 fields, with the reason `lost`.

**Cause.** Repair copies only live fields, and then took the old holders out of the catalog at once.

**Fix.** If a volume has expired fields, a holder that still answers stays until the requests from before the copy have ended. Repair tries again later rather than wait, so that it holds up no other repair.

**Cost.** A drain lasts as long as such a request.

**Tests.** `test_a_slow_reader_outlasts_expiry_and_a_drain` in `tests/cluster/upkeep/test_expiry.py`.
