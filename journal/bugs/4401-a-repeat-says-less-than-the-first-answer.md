# 4401. A repeat says less than the first answer did

**Status.** Open. Every field and value was right.

**Found by.** Seed 4425 of [the outside recorder](../an-outside-record-of-attempts.md#seeds-from-4401), at 49e28dec, on a machine with eight times more work than cores.

**How it showed.** A takeover's receipt said `replayed` and listed nothing as hidden, though that call had replaced three fields. And an answer that was partial, since a silent site might have other bytes for a step, was whole when it was asked for again with `as_of`.

**Cause.** By the gateways' logs, the client took one for stalled and sent the upload to the other. Both answered, and it kept the receipt of the repeat, which hid nothing.
The second is the cost that [3105](3105-snapshot-forgets-a-silent-rival.md) names. The bytes had been found equal meanwhile, and notes of rivals have no history.

**Fix.** None has been tried. A repeat could list what its upload's own order hid, since the catalog knows the steps of each upload. The judge was not changed for either.

**Tests.** None.
