# A damaged SQLite catalog was not always rebuilt

**Status.** Fixed.

**Found by.** Models testing the storage core, and reading SQLite's file format against the code.

**How it showed.** The site served nothing, or took no writes, after its file was cut at an odd length, was copied by `VACUUM INTO`, or had one bit of its header flipped. With a read-only header it could not record a revocation, and went on honouring the token.

**Cause.** Four guesses. An odd size was taken for a file that had never been a catalog, another `user_version` for a later release, and `SQLITE_READONLY` for a matter of permissions. The write-ahead log was turned on only in an empty file.

**Fix.** Any file that SQLite cannot use is put aside, which only renames it. Another version counts as a later release only if the tables differ too. Read-only is damage if the system lets the process write. Every connection turns the write-ahead log on.

**Cost.** One more statement when a connection opens. The sweep takes about 90 s of one worker.

**Tests.** `tests/catalog/test_damaged_store.py` flips each of the header's 800 bits, and cuts the file at about 50 lengths.
