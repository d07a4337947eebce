# A copy of format 4 is taken for the version that corrects it

**Status.** Fixed. [Telling by identity](../telling-by-identity.md) caused it.

**Found by.** The model test of format 4, run again after it had been deleted. It failed on its own seed 10024, and on 651, 1584 and 2139.

**How it showed.** A step was copied to a second site, and later corrected. A live subscriber heard the new version before the old one's withdrawal, and then heard it again.

**Cause.** Such a copy names no original, so it counts as the version that was in use when it was made. But a site sent no times for changes that had been heard.
A heard copy thus seemed as late as the subscriber's position, and as that moved, it became a copy of the correction.

**Fix.** A site always sends the times that it has of changes from before format 5. A copy then has the same original wherever the subscriber stands.
An earlier fix had only refined the guess from the missing times.

**Cost.** 17 bytes in each look for each such upload or order, if the run is at several sites. Changes of format 5 add none.

**Tests.** `tests/gateway/test_events_of_format_4.py`. It is the deleted test with all its seeds, and now also upgrades each history and resumes.
