# 1621. Behind a cut, a restart hides a copy that its own attempt has replayed

**Status.** Open. The field stays readable, with the same bytes.

**Found by.** Reading 0d2b2847, which lets the model accept this under a mirror. The model already accepted it without one.

**How it shows.**

1. Orca saves a field with no attempt, and is cut off.
2. Attempt 2 sends the same bytes to Lynx, and then calls `restart` for that time.
3. The link returns.

| | With no cut | With the cut |
| --- | --- | --- |
| Sites that have the field | Orca and Lynx | Lynx |
| A subscriber hears | `step` | `step`, `withdrawn`, `step` |

So equal bytes are announced twice. And the field then lasts only as long as the upload to Lynx asked, whatever Orca's expiry was.

**Cause.** Not traced. Orca seems to obey the restart without counting the replay, which would have made its copy attempt 2's.
