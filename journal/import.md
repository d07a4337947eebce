# Importing an archive

## The problem

A centre could not bring in its existing petabytes. `ingest` scans every file and then reads it again, one bad file refuses its folder, a repeat sends everything, and an FDB needed a script with temporary files.

## Attaching files in place was rejected

A trial let the kernel read an FDB's data files through an index of their own, with 87,656 fields of 20 kB. The values were exact, and the index took 2.5% more disk.
But a point then needs 87,656 reads where the sealed form needs about 100, which is some 580 s of a hard disk. Making the index reads every byte once, as an import does. And an FDB's purge could delete acknowledged fields.

## The design

| Question | Choice | Why |
| --- | --- | --- |
| How to list without reading values | The file's headers and gaps go through the usual `Splitter`, with zeros in place of the values | The rules for padding, tar files and damage stay in one place. A first plan had a walker of its own, which would have sent every padded GRIB 1 file to a full scan |
| What cannot be listed that way | It is read whole by one worker, file by file, and then takes the same path | That scan also gives the exact error of a bad file |
| Where to resume | From the site's keys | A file of progress can be lost, or outlive the steps that it lists. The price is that other bytes under a known key go unseen without `--compare-bytes` |
| How to share the work | Consecutive steps, in equal bytes | Every N-th step would be stable as the source grows, but would scatter each run's cubes. So shares can move, and a last run without `--worker` closes any hole |
| A batch that is refused | It is halved down to steps, and each file's part of a bad step is tried as a dry run | The step stays out as a whole, and the right file is named |
| S3 | boto3 | It reads the profiles and variables that users have already. Each read names the listed version, so an object that is replaced cannot mix two |

A first version asked the site for keys that no stored field had, and took the `BadRequest` for a failure. Only the test of the FDB recipe, whose lake held other runs, showed that.

## Where its time went

All of this was traced on a machine with a load of 20 to 120 on 32 cores, so trust the CPU seconds and not the waits.

| Source | Client, CPU s | Lake, CPU s | Wait, s |
| --- | --- | --- | --- |
| 546 MB in fields of 1 MB, by `ingest` | 1.0 | 11.4 | 6.6 |
| The same by `import`, at first | 1.1 | 10.8 | 5.1 |
| 43,828 fields of 1.6 kB, by `ingest` | 4.0 | 13.4 | 13.1 |
| The same by `import`, at first | 11.9 | 15.0 | 21.3 |
| The same by `import`, now | 4.2 | 15.0 | 13.8 |

- **The guess that `ingest` loses by reading twice was wrong for files in the page cache.** The lake spends ten times the client's CPU, and one upload goes at the pace of one gateway, 200 MB/s. So a long run now goes as two halves to two gateways. For each CPU second, the import is no faster than `ingest`.
- **Four workers were no faster than one** on a disk that synced 330 MB/s, of which three copies leave 110. A start also takes 1.8 s, most of it for ecCodes, so four workers can give 3.5 times one only where one takes 40 s.
- **Small fields were listed at 250 µs each,** by 16 threads that passed the GIL at every read. Runs of small messages are now read whole, at 47 µs on one thread.
- **Workers at one gateway shared its volumes,** so their fields alternated, and by the catalog's rule each would have been an extent. An upload now names its `share`.

## Beside the targets

These are three alternating runs of `benchmarks/in_and_out.py --days 1024`, with 4.35 GB in fields of 1 MB. The VM had 32 idle cores, eight gateways and six nodes, and kept the lake in memory. Each client had one core.

| | MB/s | Client, CPU s | Lake until sealed, CPU s |
| --- | --- | --- | --- |
| `ingest` at 8d14093c | 185, 169, 162 | 4.7, 4.8, 5.0 | 131, 139, 147 |
| `import` | 268, 232, 262 | 4.2, 5.7, 4.5 | 143, 153, 143 |
| `import` by four workers | 390, 343, 323 | 9.4, 10.0, 11.4 | 167, 169, 184 |

**For a client's core, the import has 1.55 times the rate of `ingest` by the medians**, against a target of 1.5. The pairs gave 1.45, 1.37 and 1.62, so that is no sure pass.
For each CPU second of client and lake together it gains nothing, and cannot: the lake spends thirty times what the client does, on the same work whoever sends.

**Four workers give 1.2 to 1.5 times one, and miss 3.5.**The workers are not the cause: they share nothing, and each used a fifth of its core. All four wait for the one machine that is the whole lake.
With 1.09 GB on a busy machine, they spread evenly over all eight gateways and all six nodes, and the busiest thread took 0.7 s, which would allow 1.5 GB/s. With one worker it is a gateway's loop, at 1.8 s for each of two.
On the idle VM the lake took 33 to 42 CPU seconds a GB until all was sealed, so its 32 cores could carry no more than 0.8 to 1 GB/s. 3.5 times one worker is 0.9.
What held them to less than half of that **is not traced**. The suspects are sealing beside the uploads, and the first touch of the VM's memory, which was the largest item of a profile. A lake on several machines would tell.
