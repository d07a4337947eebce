# 1747. Replay in maintenance ends a withdrawn field

**Status.** Fixed.

**Found by.** A model checking a record of clients' calls.

**How it showed.** Attempt 2 repeated the readable field of a closed site's step. Its withdrawn field could never be reinstated.

**Cause.** The step's checksum covered the withdrawn field, so the upload counted as new bytes.

**Fix.** The account [carries digests](../what-a-closed-site-is-owed.md#comparing-with-a-closed-site).

**Cost.** Closing reads up to 250,000 digests, which every other site stores.

**Tests.** `a_replay_ends_no_withdrawn_field` in `tests/simulation/account_scenes.py`.
