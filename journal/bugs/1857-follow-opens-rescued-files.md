# `--follow` saves a rescue's private fields as open

**Status.** Fixed.

**Found by.** A model testing the fixes to rights.

**How it showed.** A rescue's files were piped into `ingest - --follow` at a site that had not heard of the rescue, and any reader got the fields.

**Cause.** The client sent the messages without the rescue's line before them.

**Fix.** Once the pipe has had that line, the client sends it before every field.

**Cost.** None is known.

**Tests.** `test_following_a_pipe_keeps_a_rescues_label` in `tests/security/test_exact_rights.py`.
