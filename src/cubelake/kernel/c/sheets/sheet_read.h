/* Reading sealed volumes: from addresses to byte ranges, and from those to verified records. */
#pragma once

#include "chunk_table.h"
#include "common/direct.h"
#include "sheet_record.h"

/* Consecutive positions of a column, at consecutive rows of a sheet. */
typedef struct {
    int64_t column, position, count, sheet, row;
} Stretch;

typedef struct {
    int fd;
    uint32_t seed;
    int64_t start, stop, offset; /* the part of the body that the file has, and where */
    const Stretch *stretches;    /* ascending */
    size_t stretch_count;
    const Sheet *sheets;
    const SheetRow *rows;
    ChunkTable chunks;
    const uint32_t *tile_tables;
    int64_t shard_length;
    bool in_memory; /* its file system has no disk */
    _Atomic int *direct_fd;
    int64_t apron_offset, apron_length; /* in the file, of the bytes that follow `stop` */
} SealedVolume;

/* What is SKIPPED lies wholly in shards that are left to other calls. */
typedef enum { SERVED, ABSENT, WAITING, ONLY_WHOLE, SKIPPED } Fate;

/* A row of model/slices.py, and what became of it. */
typedef struct {
    int64_t volume, column, position, count, stride, row;
    int64_t fate;
    int64_t first_field; /* in the volume's table of rows, unless it is absent */
    const SealedVolume *held;
    const Sheet *sheet;
    size_t disk; /* among those of the call */
} Part;

/* Bytes of a body that are wanted from elsewhere, or have come from there. */
typedef struct {
    int64_t volume, start, length;
    int64_t detail; /* of a wanted one: whether it was found damaged. Of a patch: its address. */
} Fetched;

typedef enum { UNDECIDED, THROUGH_CACHE, PAST_CACHE } Way;

/* What is wanted of one sheet. */
typedef struct {
    Part *parts;
    size_t part_count, row_count;
    const SealedVolume *held;
    const Sheet *sheet; /* or that of one of its planes */
    size_t first_run, stop_run;
    size_t first_extent, stop_extent;
    bool by_table, waiting;
    Way way;
    uint64_t read_bytes, disk_reads;
    bool is_put_off; /* until the disk has read its sections of the chunk table */
} Job;

typedef struct Reading Reading;

/* What a kind of read does with each job. It is given a piece's records by the sheet's rows, or
 * in a sheet of cubes its runs by layer. */
typedef struct {
    /* The first piece of the sheet that it wants from `piece` on, or SIZE_MAX. `*hint` starts at 0.
     */
    size_t (*next_piece)(Reading *reading, const Job *job, size_t piece, size_t *hint);
    void (*open)(Reading *reading, const Job *job);
    bool (*take)(Reading *reading, const Job *job, size_t piece, const Bytes *records);
    void (*close)(Reading *reading, const Job *job, bool served);
    bool drops_skipped; /* Otherwise rows are served even if they have no piece to take. */
} Taker;

/* Starts zeroed but for the first six, and ends with reading_free(). */
struct Reading {
    const Fetched *patches; /* ascending */
    size_t patch_count;
    int64_t plane;
    uint64_t skipped_shards; /* a bit for each whose chunks another node cuts */
    bool is_alone;           /* No bytes will come from elsewhere, so it reads more to want none. */
    bool spares_cache;       /* Not even a second read of a chunk goes through the page cache. */

    Growing parts, jobs, wanted, extents, pieces, bytes;
    size_t last_stretch;
    uint64_t read_bytes;
    int64_t spare_bytes; /* that may yet be read only to save a seek */
    bool is_warm, is_cold, has_filled, out_of_memory;
    bool by_caller; /* It wants all its bytes, so that its caller chooses how to read them. */
    uint16_t rows[MOST_ROWS]; /* of the sheet, for each of the job's fields */
    Decoder *decoder;
    DirectRoom *room;
    Bytes ahead; /* the next chunk, if it is in memory but not in the processor's cache */
    Section section;    /* the last one that was used */
    Growing lacking;    /* where the files have the sections that jobs were put off for */
    bool is_patient;    /* It reads a section that is not held, and puts off no job. */
    bool lacks_section; /* Some chunk's place could not be told. */
};

/* Adds the parts of a row of pieces. `held` is NULL for a volume that is not here. */
void add_parts(Reading *reading, const int64_t *piece, const SealedVolume *held, size_t disk);

/* Orders the parts, and groups them. */
void make_jobs(Reading *reading);

/* Sets every part's fate, and lists the bytes that those still WAITING want. */
void run_jobs(Reading *reading, const Taker *of_records, const Taker *of_cubes);

/* Whether the piece starts in a shard that is left to another node. */
bool is_skipped(Reading *reading, const Job *job, size_t piece);

/* Adds the rows that are SERVED, in their order. False if memory is short. */
bool list_served(const Reading *reading, Growing *spans);

void reading_free(Reading *reading);
