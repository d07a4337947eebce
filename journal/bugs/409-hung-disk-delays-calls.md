# 409. A hung disk delays calls past their limits

**Status:** refuted for the lake in the five seeds that were read. The judge's rule was at fault, and is mended for a later stop of the site and for a rollback.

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

**Fix.** None is due in the lake. The first cures of the rule [were excuses](../open-seeds.md#three-excuses-that-were-taken-back). Seeds 1101105, 1101409, 1101610 and 1101901 of b8db359 were not read.

One more cure was tried and taken back. It passed a write that had at most 5 s outside a later outage, and an independent reader showed that it also passed one that was refused for good.
Under it 1302700 passed, and 1302908 still failed by 0.1 s. Its stricter half stays: calls that were already running when the disk hung are timed too.

The judge now [passes two kinds of record](../checks-under-format-6.md#the-judges-three-mistakes) that no lake could have bettered: a call that met a stop of all its site's gateways, and a prompt refusal after two nodes were rolled back.
We wrote those records by hand, and did not play the seeds again. A resend that waits through two hangs in a row, as in 1302810, can still fail.

**Tests.** `test_a_write_that_meets_a_power_cut_is_not_put_down_to_a_disk_that_is_back` and `test_a_hung_disk_may_hide_what_two_rolled_back_disks_lack` in `tests/promises/test_judge_tries.py`.
