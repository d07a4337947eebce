# 1751. Corrected step announced again in maintenance

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** A corrected step of a closed site was uploaded elsewhere unchanged, and its other field was announced again.

**Cause.** The checksum needed the digest of the replaced field, which no upload brings.

**Fix.** The account [carries digests](../what-a-closed-site-is-owed.md#comparing-with-a-closed-site). Those of hidden fields come first, so that checksums work beyond the limit.

**Cost.** Closing reads up to 250,000 digests, which every other site stores.

**Tests.** `a_corrected_step_is_recognized` in `tests/simulation/account_scenes.py`.
