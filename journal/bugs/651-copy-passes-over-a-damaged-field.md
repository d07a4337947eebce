# A repeated copy passes over a field that its target has lost

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A run was copied to a site with `copies: 1`, where one damaged byte then cost
four sealed fields. Status and reads called them lost. `copy` was called again, sent nothing,
counted all four as present, and succeeded. The source was then withdrawn with `free`, as the manual
advises for a move, and no site could give the fields. Ingesting the same files restores them, and
so does `copy` if the whole disk was lost. The promise: a repeated copy sends what the target lacks,
and what it confirms can be read (M14, B1).

**Cause.** `Round._batch_of` in `gateway/transfer/rounds.py` asks for the digests of the fields that
are there without `verify`. A node gives them from its table, whatever has become of the bytes.
Uploads do verify, in `Upload._are_saved`.

**Fix.** It asks with `verify`, as an upload does. A field with no sound copy is sent, and restored
in its place.

**Cost.** A repeated copy reads, at the target, the fields that are there. A first copy is
unchanged.

**Tests.** `test_a_repeated_copy_restores_a_field_that_is_damaged_at_its_target` in
`tests/cluster/failures/test_lost_copies.py`.
