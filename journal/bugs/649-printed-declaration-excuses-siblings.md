# The `declare` command that a refusal prints also excuses other members and levels

**Status.** Fixed.

**Found by** a model testing the fixes to what is missing.

**How it showed.** Level 850 of member 2 lacked a day. After the printed command, the same day could be lost from any member or level unnoticed.

**Cause.** The selector left out `number` and `levelist`, which did no harm of its own while a declaration held for all siblings (213).

**Fix.** The selector names the members and levels that have the gap.

**Cost.** A gap in many unlike series can need more commands than the four that one refusal prints.

**Tests.** `tests/query/test_one_judge.py`.
