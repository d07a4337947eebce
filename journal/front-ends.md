# Front ends: workers that are ordinary clients

## The problem

Polytope and EDR clients want one JSON document. A gateway relays frames that it does not decode, on one
event loop. Thirty years over a basin is 1.8 GB of CoverageJSON and about 4 s of work, which that loop
cannot spare. The front ends also had to keep the native API's rights, limits and promises.

## The choice

A gateway hands the request and the caller's token to a worker process. The worker calls that gateway with
the Python client, writes a file, and the gateway sends it. There is no second read path, and a failure is
known before the status line, which Polytope's client needs as much as a `Content-Length`. The price is
one more hop and a file: the main point series takes 14 ms as arrays and 58 ms as parsed CoverageJSON.
Encoding in the gateway or in its threads was not tried, as the encoders hold the GIL.

A job's size is unknown until the sites announce their shares. Asking `/v1/cost` first would add a round
trip between sites to every request. So each job starts as a small one, gives up as soon as the shares or
its file pass 16 MiB, and queues again for the half of the workers that large jobs may use. The file's
bound is `RLIMIT_FSIZE`, which holds for any library that writes.

[docs/polytope.md](earlier-figures.md#polytope-edr-and-other-formats) has the figures. All were taken on a busy machine, and need
repeating on a quiet one.

## What went wrong

- **The client opens files.** It reads a feature that is a path, so a worker would have read the gateway's
  files for anyone. Workers now pass a `Query`, which the client sends untouched. A test covers it.
- **`time=all` hides gaps.** EDR's intervals first became dates with `time=all`, and `all` means whatever
  is stored. They now ask for `0000/to/2359`, allow a partial answer, and refuse only if a missing key lies
  inside the interval.
- **covjsonkit overwrites.** It indexes coverages by place, level, member and date, so a second model would
  replace the first without a word. Such keys go into the variables' names.
- **It overwrites by place too.** Two regular grids share cells, and a field without members is written as member 0. The
  last coverage won, so the other's variables came out as nulls. Such twins now carry each other's values.
- **EDR guessed how far a run reaches** from each stream's first and last step. With a run just begun, earlier runs
  valid in the interval were left out silently. The cadences that gateways exchange have the steps, but are sent
  only when a stream's length doubles, so the listing now has each stream's longest step.
- **HDF5 never closes a file after a failed write.** Each NetCDF that hit the size bound stayed on disk, deleted, and
  outside the spool's count. Its worker is now replaced.
- **Left as it is:** covjsonkit gives every run the valid times of one. A shared time axis would cure that, but grows
  with the square of the runs, and is not the document that Polytope's users have scripts for. In 70 random archives with
  gaps, runs, members, levels and two grids, that was the only value mislabelled or lost in NetCDF, CSV or either CoverageJSON.
- **`format=json` went through Python lists.** With orjson on the arrays it went from 379 ms to 254 ms,
  parsing included. It is still slower than CoverageJSON: it repeats the times and nests a list a step.
- **Three runs disagreed about bystanders.** Beside two analysts building 1.8 GB documents, the Python
  client's p99 was 97, 39 and 33 ms, against 34, 28 and 34 ms alone. Its median never moved by more than
  1 ms. The same basins as frames cost it more (p99 145 and 158 ms), since they come far more often.

## polytope-client's tail beside a large document

Its p99 was 356 to 643 ms, against about 150 ms alone. The first guess was that small jobs waited for a worker to
start, so a large job started all of them, to little effect. Laying the gateway's log beside each slow request showed:

1. **That cure was a cause.** The large job took the one warm worker, and those just launched counted as idle. The
   next small job waited a second for imports.
2. **Small jobs had the large ones' low priority.** Writing a point series took 100 to 150 ms instead of 20 while a
   large job decoded its basin.
3. **Reading the basin fills the cores** for up to a second. That remains, and the same basin as frames does more harm.

Small and large jobs now have separate workers, at niceness 2 and 19, since a process cannot take its priority back.
A worker says when it is ready, and a job takes the first that is free. Old and new alternated, for 30 s of requests each:

| ms, to the downloaded file | Before | After |
| --- | --- | --- |
| Two large jobs, 8 cores: p99 | 392, 338, 246 | 212, 223, 182 |
| The slowest | 1,053, 798, 508 | 418, 444, 256 |
| One large job, 3 cores: p99 | 254, 331, 232 | 210, 223, **261** |
| The slowest | 1,375, 739, 785 | 291, 284, 299 |

Alone, p99 was 76 to 108 ms. Giving a request up also killed its worker, as the web page does at each new click, and the
next answer took 0.5 to 1.1 s. The worker now gets half a second to finish, and that answer takes 0.06 to 0.16 s.
