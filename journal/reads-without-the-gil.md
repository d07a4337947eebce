# Reads without the GIL

Small reads run on the kernel's own threads, which never take the GIL. This replaces the reads that [the event loop gave to the disks itself](a-loop-that-never-waits.md).
