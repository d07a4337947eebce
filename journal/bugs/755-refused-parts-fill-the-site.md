# Refused parts fill the site for three days

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A job in parts had been replaced, and went on sending. After 48 parts of 1 MiB had got `Conflict`, 151 of the site's 180 MiB were used, and another project got `StorageFull`. Whole steps that got the same refusal left nothing.
The promise: uploads that are refused are deleted at once, and a quota bounds a project (R13, A9).

**Cause.** `Parts.commit` sets `is_proposed` before it checks the attempt or the waiting parts, so `Upload.finish` takes nothing back. The fields are kept aside for `keep_aside`.

**Fix.** As for [754](754-repeats-with-an-attempt-fill-the-site.md): only fields that a proposed record names are kept.

**Cost.** None.

**Tests.** `tests/cluster/writing/test_unneeded_bytes.py`.
