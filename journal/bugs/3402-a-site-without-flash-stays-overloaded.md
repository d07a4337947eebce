# 3402. A site without flash, and with little memory, stays overloaded after late seals

**Status.** Open. No answer was wrong, and steps were saved throughout.

```sh
unshare -m python -m benchmarks.timed_disks --rate 60000 --late 110 --recover --seconds 120
```

In three runs, 97% of the requests were refused from start to end. [Six causes were mended](../a-site-without-flash.md), and what is left has not been traced.
