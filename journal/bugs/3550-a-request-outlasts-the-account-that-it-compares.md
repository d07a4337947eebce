# 3550. A request gets `Conflict` as a maintenance ends

**Status.** Fixed.

**Found by.** Seed 10692005 of the simulator, at 9dd3d55e with `--seconds 100`.

**How it showed.** A download that named no snapshot was refused with "kestrel has no such snapshot", in the instant in which Kestrel returned from a maintenance.

**Cause.** Kestrel's account had answered, and another site had other versions of the same keys. The entry gateway asked for their digests at the account's mark, and by then the site itself answered.
That mark means nothing to it. Reading a result again already allowed for this, but comparing did not.

**Fix.** The site is left out, as one that cannot be asked, unless the caller gave the snapshot. The cause was read from the log and the code, and the seed was not run again.

**Cost.** None.

**Tests.** `a_request_outlasts_the_account_whose_fields_it_compares` in `tests/simulation/account_scenes.py`, which got the same error without the fix.
