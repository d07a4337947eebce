# 1305. Wrong units could not be corrected, and other stamps saved a period twice

**Status.** Fixed for uploads to one site.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A CF variable with wrong units needed another name, so every request for it had to change. Means that were sent again with other time stamps were saved beside the first, and requests for them were then refused as ambiguous.

**Cause.** The catalog describes a variable once, and `timeoffset` is part of a key.

**Fix.** The writer withdraws the wrong fields, and sends the right ones with the key `restated`, which requests may leave out. An upload gets `Conflict` if the site can read a field that differs from one of its own only in `timeoffset` or `restated`.
We did not describe the variable anew in place, since snapshots would then give the old values in the new units.

**Cost.** Only the receiving site's saved fields are looked at. Two sites, or two uploads at the same moment, can still save a period with both stamps, and `reinstate` brings the old fields back beside the new. A request is then refused as ambiguous until it names the key, or one of the two is withdrawn.

**Tests.** `tests/cf/test_meanings.py`.
