# A site that hears later of a publication opens a like name

**Status.** Fixed.

**Found by.** A model testing the fixes to rights.

**How it showed.** `sst+4k` was published at one site while another was cut off. That one then opened its `sst-4k`.

**Cause.** Only `publish` compared the spellings, at the sites that answered.

**Fix.** From format 6, a catalog opens a name only if all its spellings were published. An upload cannot bring such keys under a new name either.

**Cost.** The other spelling stays private until it is published too.

**Tests.** `test_a_site_that_hears_later_opens_only_the_published_keys` in `tests/security/test_exact_rights.py`.
