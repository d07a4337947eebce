# 1999. Followed steps need memory files

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** On conda-forge's Python 3.11, with disks as slow as hard disks, one new step of four was refused with an `AttributeError` while analysts followed the run.

**Cause.** `Slot.fill` in `node/copies/memory.py` uses `os.memfd_create`, which that Python lacks.

**Fix.** A node on such a Python keeps no open steps in memory, and logs that as it starts.

**Cost.** Its points read open steps from the disk.

**Tests.** `tests/node/test_python_without_memory_files.py`.
