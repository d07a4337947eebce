# 2746. A rescue's found fields have two attempts' bytes for a key

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** A step was saved and taken over in the entries that a rescue lost. The found files had both versions, so their `ingest` was refused whole. No field is lost, but they must be sorted with other tools.

**Cause.** `save_unrecorded` writes a file for each volume, whatever the keys.

**Fix.** None has been tried. Only the lost entries said which version was the later, or whether it was ever acknowledged, so the rescue cannot choose. It could put the keys that it finds twice in a folder of their own.

**Cost.** None.

**Tests.** `test_found_fields_can_be_ingested_though_a_step_was_taken_over` in `tests/cluster/failures/test_corrections_around_rescues.py` is expected to fail.
