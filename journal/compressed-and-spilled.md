# Compressed input, and answers past a memory limit

## Compressed GRIB

The suffix decides, and nothing is guessed from the bytes. Fields of a plain file are sent from their
place in it; those of a compressed one go through the client's spool, so each is decompressed once.

The first version used `bz2.open` and `lzma.open`. A test that changed one bit at the start of a file's
second member showed that both take it for padding, and end without an error: half the fields would
have been lost behind a receipt. Parallel compressors and `cat` write such files. `grib/messages/files.py`
walks the members itself. `gzip` raises, and is used as it is.

In a folder, a README is left out by its name, with a warning, and only if it holds no message. Leaving
out whatever is not GRIB would also hide a failed download called `t2m.grib`.

## The memory limit

We read `/sys/fs/cgroup/memory.max`, which is the limit only inside a container. Slurm puts it on the
job, three levels above the process, and systemd on a unit or slice; older clusters use version 1 of
control groups, or none and poll. `client/resources/scratch.py` takes the least of all of them.

Finding the limit is half of it. Where `/tmp` is a tmpfs, a file there counts against the same limit, so
the answer goes to `/var/tmp`.

The control groups are tested on copies of their layouts, not under a real Slurm or systemd. The only
limit that a test has the kernel enforce is `ulimit -d`.
