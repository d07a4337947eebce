/* SQLite maps a database's "-shm" file, and touching a page that the file has lost raises SIGBUS. */
#pragma once

/* From now on such a page is replaced by zeros, and counted. Any other SIGBUS acts as before. */
void survive_lost_pages(void);

extern _Atomic unsigned long lost_pages;
