# 1999. Followed steps need memory files

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** On conda-forge's Python 3.11, with disks as slow as hard disks, one new step of four was refused with an `AttributeError` while analysts followed the run.

**Cause.** `Slot.fill` in `node/copies/memory.py` uses `os.memfd_create`, which that Python lacks.

**Fix.** Without `os.memfd_create`, a node keeps no open steps in memory.

**Cost.** Such a node reads them from its disks.

**Tests.** `tests/node/test_python_without_memory_files.py`.
