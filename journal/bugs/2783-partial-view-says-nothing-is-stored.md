# 2783. A partial view says that nothing is stored

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** `open_dataset(partial=True)` of a run whose site was down, or in maintenance, raised `NotFound`: "no stored field matches the selector".

**Cause.** `_laid_out` in `client/lazy/view.py` ignored what an empty listing called missing.

**Fix.** It raises `Incomplete` with those keys and sites, unless they are all simply absent.

**Cost.** A partial view of a run that is wholly withdrawn or expired also gets `Incomplete`, as a whole one did.

**Tests.** `tests/gridded/test_empty_views.py`.
