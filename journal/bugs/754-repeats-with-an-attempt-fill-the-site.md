# Repeats that name their attempt fill the site for three days

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** One step of 1 MiB was sent again and again with `attempt=1`, as a timer that ingests a growing folder would. Each receipt said `replayed`. After 47 of them, 147 of the site's 180 MiB were used and 1 MiB was live, under a quota of 3 MiB.
Another project got `StorageFull`. With no `attempt`, 100 repeats took no room.
The promise: sending the same bytes again is always safe and saves nothing twice, and a quota bounds a project (S9, A9).

**Cause.** `Upload._are_saved` stores every field of an upload that may replace, so by reading `supersede`, `replace` and all parts do the same. The commit names none of the repeated ones, and `Upload.finish` takes back nothing of an upload that has a receipt.
They are then fields that the catalog does not name, which are kept aside for `keep_aside`.

**Fix.** An upload notes the fields that any record which it proposed has named, and takes back all others when it ends. That also frees a waiting part's second copy.

**Cost.** A repeat is still written before it is freed. The fields of a record that was turned down are still kept aside.

**Tests.** `tests/cluster/writing/test_unneeded_bytes.py`.
