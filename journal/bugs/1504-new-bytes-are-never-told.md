# 1504. A subscriber never hears of a field's new bytes

**Status.** Fixed.

**Found by.** Random histories that were drawn with more cuts.

**How it showed.** A subscriber had bytes X. Both sides of a cut then saved Y, and a restart hid X and one of the two Ys. The subscriber got no event.

**Cause.** Versions need not be told apart if they have equal bytes, or if one attempt hid them together. The two rules chained: X was like the hidden Y, and so like the Y that stayed.

**Fix.** Bytes that can still be read are never joined to others.

**Tests.** `tests/gateway/test_staying_bytes.py`.
