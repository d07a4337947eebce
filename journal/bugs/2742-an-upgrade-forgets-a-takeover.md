# 2742. An upgrade forgets a takeover

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** In format 5, attempt 2 took over the steps of a site that was closed or cut off. The lake was upgraded before that site had heard. Attempt 1 then came back, as a rival, or as the whole of a step that had been withdrawn.

**Cause.** A takeover of format 5 is a mere claim, and in format 6 only an order hides a field. The rule went by the format of the site that took the news.

**Fix.** No site moves to format 6 while any site with fields of a run lacks a takeover of it that another knows of. That was not enough: a returning site could no longer learn what a withdrawn field's bytes had been, and kept its own as `mixed`. The uploading site now tells it the digests that format 5 kept. Applying the old rule by each claim's age was considered, but claims do not record their format, and the gateway's comparison before them differs too.
A site can also be restored to format 5 after the others have moved. So each site notes at its move how far its records had come, and the restored one fetches that much before it follows. Fetching more would apply the old rule to claims of format 6, and hide rivals that must stay.

Format 7 replaced both waits, since a stopped lake's sites migrate each by itself. The migration notes in each run's record how far its facts had come (`RunRecord.older`), and that mark travels with the news. A site that lacks facts up to the mark takes them first, by format 5's rule and comparison. So claims now do record their format. That also covers a site that is restored from a backup that was taken while it was closed. The first version missed a claim that its job lengthened after the upgrade, which gave it a later stamp. Such claims are no longer lengthened.

**Cost.** A site takes no later news of such a run until it has compared bytes with the uploading site, as in format 5.

**Tests.** `test_a_closed_site_applies_a_takeover_of_format_5` and `test_a_site_that_is_restored_to_format_5_applies_its_takeovers` in `tests/compatibility/test_maintenance_across_an_upgrade.py`, the second test of `tests/compatibility/test_backups_of_format_5.py`, and `tests/simulations/test_claims_in_an_upgrade.py`.
