# Breaking native reads, cached copies and packed notes

A model that wrote none of the code tried the changes from c58878a0 to 178e7131 on real processes, on one busy machine. It found no loss, wrong answer, silent gap or crash. Its scripts were throwaway, and are not kept.

## What it found

| Find | Outcome |
| --- | --- |
| A node sometimes keeps a deleted shard open | [Open](bugs/1603-a-node-keeps-deleted-shards-open.md), and its cause is not known |
| One point with two long windows takes 1.3 GB at the gateway | [Open](bugs/1601-windows-of-windows-take-a-gateways-memory.md), and older than these changes |
| Three unclear messages about NetCDF files | [Open](bugs/1602-three-unclear-messages-in-netcdf-ingest.md) |
| A node's event loop closed deleted files, which can wait for a disk. A preloaded `close` counted 9 in 100 s | Fixed in 32f33c60. Runs of 100 s and 340 s then counted none |
| The promise check's hung disk let direct reads through | Fixed in 8f8d394b |
| A lake stored by c58878a0 does not open, since 8b1d0b04 shortened a run's record | Left, since format 5 was not released |

## Reads under faults

Seventeen runs made about 459,000 requests for points, boxes, area maxima and whole fields, and compared each answer with ecCodes. One run came before the new admission, and two before native reads.
A site had six or twelve nodes of three disks, whose page cache was dropped several times a second. Meanwhile one run grew, another was sealed, merged and expired, and clients were killed in mid-request.

- Disks hung, failed, crawled, refused writes as full, and were pulled, emptied, truncated and given wrong bytes.
- Nodes were killed, stopped, paused, slowed and emptied. Gateways were killed and paused.
- One run had TLS, and one had 8 ms added to each read, so that open steps were served from memory.

Requests were refused as incomplete only while three of six nodes were dead. They got 429 only while two or all of the nodes were paused nearly all the time, and for some seconds afterwards.

AddressSanitizer and UndefinedBehaviorSanitizer found nothing in 21,730 requests. In 9,959, ThreadSanitizer reported only the global `disk_turns`.
Its flag `is_slow` is a hint that is read without a lock, and its pointers are set again to the same values. Both look harmless.

## Other trials that found nothing

| Change | Trial |
| --- | --- |
| Cached copies | 16 cases, among them damaged, swapped and removed files, a correction and a release. Each download was the same, and the cache was freed. A full site took 149 MiB with the cache and without it |
| Packed notes | Seven runs of 2,300 small fields, some with bitmaps and varying bits, were begun and sealed by 238e1e2e. They were read through a rolling upgrade, further sealing and a repair |
| NetCDF and Zarr | 50 random files, with shuffled times and dimensions, odd chunks and four calendars, equalled xarray's values and times before and after sealing |
| Time stamps | In 40 races of two stamps for one period, at one site or two, both were never saved |
| Indices | 141 random chains were identical, bit for bit, before and after the faster code, and 10 were refused alike. Of 800 others, 784 agreed with plain NumPy, and 16 were refused |
| `caught_up` | 146 acknowledged steps were each at the target once it had passed them, while gateways were killed and paused |
| Subscribers | Five followed over 150 runs, and resumed at any site, through corrections, copies, publications and kills |
| Maintenance | Withdrawals, reinstatements, extensions and restarts went round a site that was closed, and then off |
| Spent claims | With gateways patched to forget soon, a forgotten step lost its claim. Live steps, copies and restarted ranges kept theirs |
| Long requests | A slow extraction outlived its steps' expiry and each gateway's restart. With both gateways killed at once, or the link cut for 8 s, a download was marked partial |
| TLS slices and the client's spans | 1,250 answers beside stalled and killed clients, and 700 requests for steps spread at random over three sites |

## A false alarm

One subscriber lacked events at the end of a run. Its script had given it a `timeout` of 25 quiet seconds, and the gateways' logs showed that it had stopped asking before the last changes. With 60 s, the same seed gave it every event.

## Not tried

Real hard disks, separate machines, fields of 100 MB and power cuts. The journal's private index was tried only by the faults above.
