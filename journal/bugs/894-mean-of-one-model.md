# A mean over all models has only one

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** `tcc` as a fraction and in percent gave two whole means.

**Cause.** Each parameter was due only from the models that had it.

**Fix.** Two codings of one name are refused. Any other result that lacks a model of the answer is not whole.

**Cost.** A mean of a variable or level that only some of the models have needs `partial`, or a request of its own.

**Tests.** `tests/reductions/test_pooling_and_spells.py`.
