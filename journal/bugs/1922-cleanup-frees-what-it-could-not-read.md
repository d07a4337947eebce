# A clean-up frees what it could not read

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** Reads failed during `cleanup --save DIR --free`. It saved 0 of 10 fields, exited with 0 and deleted the sound copy.

**Cause.** Saving, restoring and copying aside all skipped a field that they could not read, and then freed its source.

**Fix.** Each frees only what it has copied. `--save` and `--restore` fail otherwise. We do not tell a read error from a wrong checksum, since a failing path can give either.

**Cost.** A damaged field that the catalog does not name takes space until its volume goes.

**Tests.** `tests/node/test_read_errors.py`.
