# `token list` forgets working tokens after a jump of the clocks

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says that `token list` shows unexpired tokens. An admin token was
issued for 30 days. The site's clocks jumped 40 days ahead, which status doubted, and one more token
was issued, as is likely when everyone's seem to have expired. Once the clocks were right, the first
token worked, but was no longer listed.

**Cause.** `Access.note_token` in `gateway/operations/access.py` puts `nodes.now()`, which follows a
doubted jump forwards, into `NoteToken`. Its rule in `catalog/rules/apply.py` drops every token that
has expired by then.

**Fix.** `NoteToken` carries the time by which fields may expire, which no doubted jump moves.

**Cost.** None.

**Tests.** `test_tokens_are_still_listed_after_a_jump_is_undone` in
`tests/operations/test_doubted_clocks.py`.
