# 409. A hung disk delays calls past their limits

**Status:** refuted for the lake in the five seeds that were read. The judge's rule is at fault, and is partly mended.

**Found by** the simulator.

**How it showed.** On commit 69555ef5, five seeds have one call each that breaks the rule that a hung or failing disk costs at most 15 s (C2). All five repeat there.

**Cause.** In each, a second fault took the time.

| Seed | The call | What happened |
| --- | --- | --- |
| 1302700 | A write, refused after 28 s | The disk's fault ended 2.3 s into it. From 3.3 s to 45 s the whole site had no power |
| 1302908 | A write, refused after 27 s | The disk's fault ended 0.4 s into it. At 1.5 s the gateways' machine lost power, and from 7.4 s to 41 s both were down again |
| 1303426 | A resend, served after 17.5 s | Two disks had been emptied and the third hung, so it was refused at once until that was back, at 13.6 s. Its next try took 3.9 s, and one gateway was cut off from 14.5 s |
| 1302810 | A resend, served after 15.2 s | Two disks had been emptied. The third hung for 20 s, and 0.6 s later for 20 s more, so repair had no time. Each try was refused at once. The judge allows 20 s for that repair |
| 1303701 | A read, `unreachable` at once | Two of the three nodes that were up went back to a snapshot, and the third hung 0.6 s after the site's return. The logs show stripes sealed on those three meanwhile. We did not trace the field to its stripe |

The last three need three disks of one field, which is more than is promised. A resend must be compared with the stored bytes, so it cannot be served without them.

**Fix.** None is due in the lake. The judge now looks at a write's tries. It passes one that had at most 5 s outside an outage which began once the disk was back, if no try took over 15 s and none was refused before the disk was back.
That is narrower than [the excuse that was taken back](../open-seeds.md#three-excuses-that-were-taken-back), whose records all still fail. The rule now also times calls that were already running when the disk hung.

The records of 1302700 and 1302908 were made again on 69555ef5, and judged by this rule. The first passes. The second had 5.1 s outside its two outages, and still fails: we did not fit the margin to it.
The last three are unchanged, since to pass them would only widen an excuse. Seeds 1101105, 1101409, 1101610 and 1101901 of b8db359 were not read.

**Tests.** The last two in `tests/promises/test_judge_tries.py`. That in `test_judge_open.py` shows a mistake that is left, and is expected to fail.
