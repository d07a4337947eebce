# 3002. A file that was saved again lost its mode

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** A private result became readable by all. A config did too, and a power cut could undo a new secret.

**Cause.** The draft that replaces a file had the default mode, and `write_whole` never synced the folder.

**Fix.** The draft gets the old mode, group and access control list, and a download's marks get those of the download. `write_whole` syncs the folder.

**Cost.** One more sync for each small file that a server replaces.

**Tests.** `tests/client/test_own_files.py` and `tests/host/test_files.py`.
