# 2058. Follow drops step before cut

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A job that feeds `ingest --follow --fields N` dies within a message, as a killed job with buffered output does. The step in hand is then neither saved nor written to `last-step-*.grib`, even if it has all N fields, and the error does not say so. The pipe had the only copy.

**Cause.** `client/write/following.py`, `follow` lets the `BadGrib` of `_fields_in` abort every begun step, and never reaches `known_to_be_whole` or `_set_aside`.

**Fix.** Bad bytes end the pipe as its end does: a step that has the stated number of fields is saved, any other is kept in a file, and the error says both.

**Cost.** None.

**Tests.** `test_follow_keeps_the_step_before_a_cut_message` in `tests/client/test_in_a_program.py`.
