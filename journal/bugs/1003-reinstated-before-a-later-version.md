# A version of format 4 comes back before the one that stood in between

**Status.** Fixed. [Telling by identity](../telling-by-identity.md) caused it.

**Found by.** The model test of format 4, with seed 3909.

**How it showed.** A field was withdrawn at Kestrel, saved and withdrawn at Lynx, and reinstated at Kestrel. A subscriber that caught up heard the reinstatement first, then all of Lynx's version, and Kestrel's once more.

**Cause.** The merge tells all that happens to a known version before it begins another. That is right in format 5, where saving a field again supersedes its withdrawn version. Format 4 left that version to be reinstated.

**Fix.** Such a reinstatement comes after every other version that was hidden before it. Only the sites' clocks can say which those are.

**Cost.** None.

**Tests.** `test_a_version_comes_back_only_after_the_later_one_that_was_withdrawn` in `tests/gateway/test_events_of_format_4.py`.
