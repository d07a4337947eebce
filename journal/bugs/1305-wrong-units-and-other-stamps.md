# 1305. Wrong units could not be corrected, and other stamps saved a period twice

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A CF variable with wrong units needed another name, so every request for it had to change. Means that were sent again with other time stamps were saved beside the first, and requests for them were then refused as ambiguous.

**Cause.** The catalog describes a variable once, and `timeoffset` is part of a key.

**Fix.** The writer withdraws the wrong fields, and sends the right ones with the key `restated`, which requests may leave out. An upload gets `Conflict` if it holds, or any site that answers can read, a field that differs from one of its own only in `timeoffset` or `restated`.
We did not describe the variable anew in place, since snapshots would then give the old values in the new units.

At first only the receiving site looked, once, before the commit. Now the catalog's rule turns down the second of two racing commits, other sites name such twins when they compare keys, and `reinstate` asks every site for them.

**Cost.** Sites that cannot hear each other can still save both stamps. So can an upload that commits between a `reinstate`'s look and its order, which no site may refuse. A request is then refused as ambiguous until it names the key, or one of the two is withdrawn.

**Tests.** `tests/cf/test_meanings.py` and `tests/simulation/twin_scenes.py`.
