# 3402. A site without flash, and with little memory, stays overloaded after late seals

**Status.** Open. No answer was wrong, and steps were saved throughout.

```sh
unshare -m python -m benchmarks.timed_disks --rate 60000 --late 110 --recover --seconds 120
```

At first, 97% of the requests were refused from start to end. [Ten causes have been mended](../a-site-without-flash.md), and with `--shallow 2` the site then recovered after 45 s.
As the command stands, one run of three recovered after 90 s, and two had not after 105. After the tenth was mended, one run on a busy machine still refused 94%.
Hedges between a volume's copies are the next suspect.
