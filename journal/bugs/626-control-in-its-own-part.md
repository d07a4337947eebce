# An ensemble whose control is a part of its own never gets a step

**Status.** Fixed. The fix of [207](207-one-part-readable-alone.md) caused the first half, and left
the second.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** One writer for each member sent an operational ensemble in parts. Every part was
`pending`, and no step appeared. The same held for a part with the ensemble's mean. Under one
`stream`, a research control in parts instead formed half steps with a member's job beside it.

**Cause.** Parts of different members join if they share a variable, and `type` counted as part of
the variable. A research control has another default name, so it passed for a coupled component.

**Fix.** A variable is compared without its type and without the keys that mark a product. A control
counts as of its members' run.

**Cost.** A part with only products of other parameters still joins no member's part.

**Tests.** `test_a_control_shares_a_step_with_members_as_any_member_does` in
`tests/cluster/simulations/test_parts.py`.
