# Other bytes take the place of one lost field of a copied step

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A step of two fields was copied to a site with `copies: 1`, which then lost that
disk. One of the fields was sent there with other bytes and no `replace`, and was `saved`. An
earlier snapshot of that site then gave the new bytes, unmarked, and requests to both sites got
`Conflict`. This is a case that [127](127-lost-field-resent-with-other-bytes.md) left. The promise:
other bytes for a saved key get `Conflict`, and a snapshot never changes (S11, M16).

**Cause.** The step's checksum cannot tell, since the other lost field did not come.
`Replacement.give_up` in `gateway/writing/committing/replacing.py` then restores the field in place
if another site has any digest for its key, even one that differs. `Replacer.decide` refuses rivals
only among new and differing fields, and this one counts as replayed.

**Fix.** A lost field that its step's checksum cannot vouch for counts as differing if another site
has other bytes for its key (`Sorting.doubt`). It then needs `replace`, and is a new version. An
upload to another site passed over a lost field too, and now gets `Conflict` if the checksum shows
other bytes.

**Cost.** One more call to a site that has lost any of an upload's keys. Where the checksum cannot
tell, that upload is saved, as it is while that site is silent.

**Tests.** The two tests of other bytes in `tests/cluster/failures/test_lost_copies.py`.
