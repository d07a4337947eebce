# Timings at the full site

Most gains for the full site had been measured once, on an overloaded machine. Here 238e1e2e ("release") and 100d8a5b ("now") took turns, three times each, on a 32-vCPU AMD EPYC VM (family 25) that ran nothing else.

| | Release, median | Now, median | Target | Verdict |
| --- | --- | --- | --- | --- |
| Saving, sealing and merging: CPU and bytes in all | Did not finish | Did not finish | Two thirds of the CPU; 5.7 written and 4.7 read | **Not measured** |
| A merge alone, of small fields: CPU s a GB | 12.9 | 8.0 | None of its own | 0.62 of the release's |
| An idle janitor at 1,008 disks: cores | Did not finish | 0.154 | 0.05 | **Missed** |
| Its longest stall, ms of work | Did not finish | 21.5 | 10 | **Missed** |
| Steps a second through 2; 13 gateways | 330; 244 | 317; 392 | No fewer through more | Met in every run |
| A copied run's point over a single one's, at the source; the copy | 78; 64 | 1.13; 1.03 | 1.2 | Met in every run, once narrowly |

## Method

Each turn had 150 s, so **the five benchmarks ran side by side**, each on its own vCPUs. They still shared caches and memory, and the first two shared a disk.
The release's idle site was starting for all of its turn, while the new one was gone after 80 s, which may favour the new code in the other benchmarks.
The VM's host had other tenants. In the release's first turn its vCPUs waited 184 s in all for the host, and in the others 14 to 34 s.

Each checkout was built like this:

```sh
python3 -m venv .venv && .venv/bin/pip install -q -c scripts/versions.txt -e '.[server]'
NEW_CHECKOUT/scripts/install-program etcd etcd=3.4 etcd-server .tools .venv/bin
```

These ran in the new checkout, with either one's `.venv/bin` first on the path. `ROUNDS` was 40, or 2 for the release, whose copied point takes half a second.
In each turn, a list of the processes after 35 s showed only that checkout's Python, which imported its own source.

```sh
ulimit -n $(ulimit -Hn); export PYTHONUNBUFFERED=1
job() { cores=$1; shift; taskset -c $cores timeout -s INT -k 8 145 python "$@"; }
job 0-6 -m benchmarks.write_path cost --merge-nside 0 &
job 7-11 -m benchmarks.write_path cost --nside 0 --merge-nside 256 &
job 12-19 benchmarks/idle_site.py --folder /dev/shm/idle$$ --together 7 --seconds 10 &
TMPDIR=/dev/shm job 20-29 benchmarks/commits.py 2 13 --seconds 15 &
TMPDIR=/dev/shm job 30-31 -m benchmarks.copied_run --requests 25 --rounds $ROUNDS &
wait
```

The benchmarks of merges, commits and copies check what they read back, and found nothing wrong. Below, each cell has the three runs in order.

## The write path

**Saving and sealing 98 MB fields was stopped at 145 s in all six turns, before it had printed anything.** We had guessed 130 s from tiny fields, of which 62 are a wait for the first layer to expire. We do not know how far it got.
So the [two runs on a busy machine](write-cpu.md) remain the only totals. To settle them, run `python -m benchmarks.write_path cost` alone, and allow it six minutes.

The merge had 1,024 fields of 1.5 MB, a quarter of the usual size, on 14 nodes with TLS. Fixed costs inflate both sides, and it includes sealing the last of the 32 layers.

| | Release | Now |
| --- | --- | --- |
| Merging: CPU s a GB | 15.77, 12.91, 12.86 | 11.09, 7.86, 8.00 |
| Bytes written, for each one | 1.29, 1.29, 1.29 | 1.25, 1.25, 1.25 |
| Bytes read | 2.29, 2.29, 2.29 | 2.28, 2.28, 2.28 |
| The largest process, MB | 774, 847, 844 | 1,963, 1,965, 2,190 |
| Scrubbing: CPU s a GB | 1.00, 1.03, 1.25 | 0.82, 0.56, 0.66 |
| Bytes written | 0.00, 0.01, 0.00 | 0.00, 0.00, 0.00 |
| Bytes read | 1.73, 1.73, 1.73 | 1.73, 1.73, 1.73 |

The worst new merge beat the release's best. It pays with 2.3 times the memory, for its [larger windows](sealing-in-memory.md).

## An idle gateway

There were 84 machines of 12 empty disks, with TLS and etcd. They shared eight vCPUs with the two gateways. The release's second gateway had not answered after 145 s, so only its site's start was timed.

| | Release | Now |
| --- | --- | --- |
| A new site's start, s | 71.5, 74.2, 49.5 | 5.3, 6.6, 8.3 |
| A second gateway's start, s | | 7.5, 7.2, 6.6 |
| All nodes' cores | | 2.19, 2.26, 2.22 |

| Now | The janitor | The other gateway |
| --- | --- | --- |
| Cores | **0.154, 0.144, 0.155** | **0.144, 0.140, 0.152** |
| The longest stall, ms of work | **16.5, 21.5, 25.7** | **12.8, 12.5, 21.9** |
| The same by the clock | 45.1, 58.8, 82.0 | 30.8, 39.9, 70.6 |
| Descriptors | 569, 569, 569 | 568, 567, 568 |

We had hoped that load explained the [earlier miss](many-disks.md#an-idle-gateway) of 0.10 cores and 15 ms. These figures are worse, at three times the target's cores.
The processor is older, the other benchmarks ran beside it, and more code had landed. We did not tell those causes apart.

## Commits

There were 200 writers, six nodes and etcd, on ten vCPUs with the gateways. The lake was in memory, away from the write path's disk, so **syncs cost nothing**. No step was refused.

| | Release, 2 gateways | Now, 2 | Release, 13 | Now, 13 |
| --- | --- | --- | --- | --- |
| Steps a second | 293, 359, 330 | 317, 345, 314 | 186, 263, 244 | 392, 447, 364 |
| p50, s | 0.625, 0.556, 0.578 | 0.607, 0.565, 0.628 | 0.916, 0.608, 0.245 | 0.495, 0.434, 0.530 |
| p99, s | 1.605, 0.828, 1.083 | 0.938, 0.843, 0.986 | 3.431, 3.157, 8.472 | 0.872, 0.754, 0.951 |
| Steps an entry | 33.7, 30.8, 33.5 | 40.8, 42.0, 39.8 | 7.4, 7.7, 7.3 | 31.5, 29.7, 29.5 |
| Gateways' CPU ms a step | 5.68, 5.35, 5.77 | 5.77, 5.38, 5.98 | 26.60, 22.39, 24.78 | 18.47, 16.05, 20.05 |
| Nodes' | 2.84, 3.21, 3.27 | 3.40, 3.20, 3.46 | 4.57, 3.76, 4.06 | 2.39, 2.12, 2.62 |
| etcd's | 0.90, 0.74, 0.82 | 0.57, 0.47, 0.55 | 6.20, 5.36, 5.74 | 1.24, 1.07, 1.40 |

Thirteen gateways now save more than two, and 1.6 times as much as the release's 13. They still spend three times the CPU of two on a step, so [on three cores](one-sequencer.md#measured) they save fewer.
**Two gateways gained nothing.** The rise from 282 to 330 that was seen there is smaller than the release's own range here.

## A copied run

These are the lake's CPU ms for a point, as means of 1,000 requests, or of 50 for the release.

| | Release | Now |
| --- | --- | --- |
| At Orca, the source: single | 7.80, 7.00, 7.40 | 6.48, 4.94, 5.30 |
| Copied | 610.2, 464.2, 618.4 | 7.07, 5.89, 6.01 |
| Their ratio | 78, 66, 84 | 1.09, 1.19, 1.13 |
| At Lynx, which has the copy: single | 9.20, 6.80, 10.60 | 6.60, 5.39, 5.81 |
| Copied | 588.6, 435.2, 618.0 | 7.23, 5.53, 5.79 |
| Their ratio | 64, 64, 58 | 1.10, 1.03, 1.00 |

For a copied point, the answer counted about 33,000 bytes over the link in the release, and now counts 0 at either site, which meets that target too.
