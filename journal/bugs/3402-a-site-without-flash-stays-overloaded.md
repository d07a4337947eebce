# 3402. A site without flash, and with little memory, stays overloaded after late seals

**Status.** Fixed.

**Found by.** A model, on timed hard disks.

```sh
unshare -m python -m benchmarks.timed_disks --rate 60000 --late 110 --recover --seconds 120
```

**How it showed.** In three runs, 97% of the requests were refused from start to end. No answer was wrong, and steps were saved throughout.

**Cause.** Old requests went on seeking to steps that had been sealed, and so did reads that had been given up. And crowded copies were gone round in turn, until each needed three times its share of memory.

**Fix.** A waiting read asks the new stripe, a cut ends with its caller, and steps keep to their copies. [The trace](../a-site-without-flash.md#three-more-loops) has the figures.
The scene `a_read_that_seeks_to_open_steps_goes_on_in_their_stripe_once_they_are_sealed` and `tests/node/test_followed.py` test it.
