/* The Python binding of the sealed form. */
#include "binding.h"
#include "fields/groups.h"
#include "sheets/sheet_takers.h"
#include "sheets/sheet_write.h"

#define PIECE_WIDTH 6
#define SHORT_TILE (4 << 20) /* of room, of which a tile of series takes a seventh */
#define PART_WIDTH 8 /* a piece, its fate and its first field */

static PyObject *py_read_headers(PyObject *module, PyObject *args) {
    HeldBatch held;
    Py_buffer headers;
    if (!PyArg_ParseTuple(args, BATCH_FORMAT "w*", BATCH_BUFFERS(held), &headers)) return NULL;
    Batch batch = batch_of(&held);
    Py_BEGIN_ALLOW_THREADS
    read_headers(&batch, headers.buf);
    Py_END_ALLOW_THREADS
    release_batch(&held);
    PyBuffer_Release(&headers);
    Py_RETURN_NONE;
}

/* The slab's chunks, with SLACK, in what `take(length)` returns. */
static PyObject *chunks_of(Slab *slab, PyObject *take) {
    Py_buffer room;
    PyObject *chunks = PyObject_CallFunction(take, "n", (Py_ssize_t)(slab_length(slab) + SLACK));
    if (!chunks || PyObject_GetBuffer(chunks, &room, PyBUF_WRITABLE) < 0) {
        Py_XDECREF(chunks);
        return NULL;
    }
    Py_BEGIN_ALLOW_THREADS
    write_chunks(slab, room.buf);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&room);
    return chunks;
}

static void release_workspace(PyObject *capsule) {
    Growing *records = PyCapsule_GetPointer(capsule, "workspace");
    free(records->at);
    free(records);
}

/* Memory that serves slab after slab, since fresh pages cost more than filling them. */
static PyObject *py_new_workspace(PyObject *module, PyObject *args) {
    Growing *records = calloc(1, sizeof *records);
    return records ? PyCapsule_New(records, "workspace", release_workspace) : PyErr_NoMemory();
}

int workspace_in(PyObject *capsule, Growing **records) {
    if ((*records = PyCapsule_GetPointer(capsule, "workspace"))) (*records)->length = 0;
    return *records != NULL;
}

static PyObject *py_write_fields(PyObject *module, PyObject *args) {
    HeldBatch held;
    Py_buffer headers, cursors, sums, sheet, run_ends;
    Py_ssize_t first, pieces;
    Growing *records;
    unsigned seed;
    PyObject *take;
    if (!PyArg_ParseTuple(args, BATCH_FORMAT "y*w*w*O&y*Innw*O", BATCH_BUFFERS(held), &headers,
                          &cursors, &sums, workspace_in, &records, &sheet, &seed, &first, &pieces,
                          &run_ends, &take))
        return NULL;
    Batch batch = batch_of(&held);
    Slab slab = {sheet.buf, seed, first, pieces, run_ends.buf, sums.len ? sums.buf : NULL,
                 *records};
    bool made;
    Py_BEGIN_ALLOW_THREADS
    made = slab_of_fields(&slab, &batch, headers.buf, cursors.buf);
    Py_END_ALLOW_THREADS PyObject *chunks = !made ? PyErr_NoMemory()
                                            : memchr(batch.statuses, STATUS_DAMAGED, batch.fields)
                                                ? Py_NewRef(Py_None)
                                                : chunks_of(&slab, take);
    *records = slab.records;
    slab_free(&slab);
    release_batch(&held);
    RELEASE(&headers, &cursors, &sums, &sheet, &run_ends);
    return chunks;
}

static PyObject *py_write_integers(PyObject *module, PyObject *args) {
    Py_buffer integers, sheet, run_ends;
    Py_ssize_t cells, first, pieces;
    unsigned seed;
    PyObject *take;
    if (!PyArg_ParseTuple(args, "y*ny*Innw*O", &integers, &cells, &sheet, &seed, &first, &pieces,
                          &run_ends, &take))
        return NULL;
    Slab slab = {sheet.buf, seed, first, pieces, run_ends.buf};
    bool made;
    Py_BEGIN_ALLOW_THREADS
    made = slab_of_integers(&slab, integers.buf, cells);
    Py_END_ALLOW_THREADS
    PyObject *chunks = made ? chunks_of(&slab, take) : PyErr_NoMemory();
    free(slab.records.at);
    slab_free(&slab);
    RELEASE(&integers, &sheet, &run_ends);
    return chunks;
}

static PyObject *py_pack_sections(PyObject *module, PyObject *args) {
    Py_buffer sheets, starts, lengths, ends;
    unsigned seed;
    if (!PyArg_ParseTuple(args, "y*Iy*y*w*", &sheets, &seed, &starts, &lengths, &ends)) return NULL;
    Growing packed = {0};
    uint32_t *end = ends.buf;
    uint8_t *to = room_in(&packed, 0);
    Py_BEGIN_ALLOW_THREADS
    for (const Sheet *sheet = sheets.buf, *stop = sheet + sheets.len / sizeof *sheet; sheet < stop;
         sheet++)
        for (size_t piece = 0; to && piece < pieces_in(sheet); piece += SECTION_CHUNKS)
            if ((to = room_in(&packed, LONGEST_SECTION)))
                *end++ = packed.length +=
                    pack_section(sheet, piece, seed, starts.buf, lengths.buf, to) - to;
    Py_END_ALLOW_THREADS
    PyObject *result = to ? PyBytes_FromStringAndSize(packed.at, packed.length) : PyErr_NoMemory();
    free(packed.at);
    RELEASE(&sheets, &starts, &lengths, &ends);
    return result;
}

static PyObject *py_unpack_lengths(PyObject *module, PyObject *args) {
    Py_buffer sheets, packed, offsets, lengths;
    if (!PyArg_ParseTuple(args, "y*y*y*w*", &sheets, &packed, &offsets, &lengths)) return NULL;
    const uint32_t *offset = offsets.buf;
    Section section;
    for (const Sheet *sheet = sheets.buf, *stop = sheet + sheets.len / sizeof *sheet; sheet < stop;
         sheet++)
        for (size_t piece = 0; piece < pieces_in(sheet); piece += SECTION_CHUNKS) {
            section.sheet = sheet, section.first_piece = piece;
            unpack_section((const uint8_t *)packed.buf + *offset++, 0, &section);
            memcpy((uint32_t *)lengths.buf + sheet->first_chunk + piece, section.lengths,
                   MIN(SECTION_CHUNKS, pieces_in(sheet) - piece) * sizeof *section.lengths);
        }
    RELEASE(&sheets, &packed, &offsets, &lengths);
    Py_RETURN_NONE;
}

#define VOLUME_TABLES 8

typedef struct {
    SealedVolume volume;
    Py_buffer tables[VOLUME_TABLES];
    _Atomic int direct_fd;
} HeldVolume;

static void release_volume(PyObject *capsule) {
    HeldVolume *held = PyCapsule_GetPointer(capsule, NULL);
    for (size_t i = 0; i < VOLUME_TABLES; i++) PyBuffer_Release(held->tables + i);
    if (held->direct_fd >= 0) close_file(held->direct_fd);
    PyMem_Free(held);
}

static PyObject *py_open_volume(PyObject *module, PyObject *args) {
    HeldVolume *held = PyMem_Calloc(1, sizeof *held);
    if (!held) return PyErr_NoMemory();
    Py_buffer *table = held->tables;
    int fd;
    unsigned seed;
    long long start, stop, offset, shard, apron_at, apron, sections_at;
    if (!PyArg_ParseTuple(args, "iI(LLLLLL)y*y*y*y*(y*y*y*y*L)", &fd, &seed, &start, &stop, &offset,
                          &shard, &apron_at, &apron, table, table + 1, table + 2, table + 3,
                          table + 4, table + 5, table + 6, table + 7, &sections_at)) {
        PyMem_Free(held);
        return NULL;
    }
    ChunkTable chunks = {table[4].len / sizeof(int64_t) - 1, table[4].buf, table[5].buf,
                         table[6].buf, table[7].buf, sections_at};
    held->volume = (SealedVolume){fd,           seed,         start,  stop,
                                  offset,       table[0].buf, table[0].len / sizeof(Stretch),
                                  table[1].buf, table[2].buf, chunks, table[3].buf,
                                  MAX(shard, 1), is_in_memory(fd), &held->direct_fd, apron_at, apron};
    held->direct_fd = -1;
    return PyCapsule_New(held, NULL, release_volume);
}

/* A row of model/slices.py, and where it is. */
typedef struct {
    int64_t row[PIECE_WIDTH]; /* copied, since a message's bytes lie anywhere */
    const SealedVolume *held;
    size_t disk;
} Located;

/* Looks each piece's volume up in a dict of objects with a `handle`, and adds those to `kept`,
 * which keeps their files open. */
static bool add_pieces(Growing *located, PyObject *volumes, const Py_buffer *pieces, size_t disk,
                       PyObject *kept) {
    static PyObject *name;
    if (!name && !(name = PyUnicode_InternFromString("handle"))) return false;
    Located own = {.disk = disk};
    const int64_t *piece = own.row;
    for (int64_t at = 0, last = 0; at + sizeof own.row <= (size_t)pieces->len; at += sizeof own.row) {
        memcpy(own.row, (const char *)pieces->buf + at, sizeof own.row);
        if (!at || *piece != last) {
            PyObject *number = PyLong_FromLongLong(last = *piece);
            PyObject *volume = number ? PyDict_GetItemWithError(volumes, number) : NULL;
            PyObject *handle =
                volume && !PyList_Append(kept, volume) ? PyObject_GetAttr(volume, name) : NULL;
            own.held = handle ? PyCapsule_GetPointer(handle, NULL) : NULL;
            Py_XDECREF(number);
            Py_XDECREF(handle);
            if (PyErr_Occurred()) return false;
        }
        if (piece[4] < 1 || (uint64_t)(piece[2] | piece[3] | piece[4]) >> 31 ||
            (uint64_t)piece[5] >> 62)
            return fail("a piece's position, count, stride or row is out of range");
        if (!push(located, &own, sizeof own)) return PyErr_NoMemory();
    }
    return true;
}

/* Needs no GIL. */
static void add_jobs(Reading *reading, const Growing *located) {
    const Located *own = located->at;
    for (size_t left = COUNT_OF(*located, Located); left--; own++)
        add_parts(reading, own->row, own->held, own->disk);
    make_jobs(reading);
}

/* Of one disk. Returns what `add_pieces` keeps. */
static PyObject *find_parts(Reading *reading, PyObject *volumes, const Py_buffer *pieces) {
    Growing located = {0};
    PyObject *kept = PyList_New(0);
    if (kept && !add_pieces(&located, volumes, pieces, 0, kept)) Py_CLEAR(kept);
    if (kept) add_jobs(reading, &located);
    return free(located.at), kept;
}

static PyObject *bytes_of(Growing *made, bool has_room) {
    PyObject *bytes = has_room ? PyBytes_FromStringAndSize(made->at, made->length) : PyErr_NoMemory();
    return free(made->at), bytes;
}

/* The rows that were served, in their order in the tile. */
static PyObject *served_spans(const Reading *reading) {
    Growing spans = {0};
    return bytes_of(&spans, !reading->out_of_memory && list_served(reading, &spans));
}

static bool is_left(const Part *part) { return part->fate != SERVED && part->fate != SKIPPED; }

/* The first columns of the parts that a disk has yet to serve. */
static PyObject *parts_left(const Reading *reading, size_t disk, size_t columns) {
    Growing others = {0};
    bool room = true;
    const Part *part = reading->parts.at;
    for (size_t left = COUNT_OF(reading->parts, Part); room && left--; part++)
        if (part->disk == disk && is_left(part))
            room = push(&others, part, columns * sizeof(int64_t));
    return bytes_of(&others, room);
}

/* As Outcome in sheets.py. It takes over `first`. */
static PyObject *outcome_of(const Reading *reading, PyObject *first) {
    const Growing *wanted = &reading->wanted;
    return Py_BuildValue("NNNy#K", first, served_spans(reading), parts_left(reading, 0, PART_WIDTH),
                         wanted->length ? wanted->at : "", wanted->length,
                         (unsigned long long)reading->read_bytes);
}

static PyObject *py_locate(PyObject *module, PyObject *args) {
    PyObject *volumes;
    Py_buffer pieces;
    Reading reading = {0};
    long long plane;
    if (!PyArg_ParseTuple(args, "O!y*L", &PyDict_Type, &volumes, &pieces, &plane)) return NULL;
    reading.plane = plane;
    PyObject *kept = find_parts(&reading, volumes, &pieces);
    PyObject *outcome = kept ? outcome_of(&reading, Py_NewRef(Py_None)) : NULL;
    Py_XDECREF(kept);
    reading_free(&reading);
    PyBuffer_Release(&pieces);
    return outcome;
}

/* Once `located` is added to the jobs. A long tile is a part of what `take(length)` returns.
 * For a short one, the GIL is not needed in between. */
static PyObject *tile_of_cells(Tiling *tiling, const Growing *located, const Py_buffer *ranges,
                               PyObject *take) {
    const uint64_t *edge = ranges->buf, *end = edge + ranges->len / sizeof *edge;
    for (uint64_t before = 0; edge < end; before = *edge++)
        if (*edge < before || *edge > UINT32_MAX)
            return fail("ranges must be ascending, disjoint and within a field");
    PyThreadState *state = located ? PyEval_SaveThread() : NULL;
    if (located) add_jobs(&tiling->reading, located);
    choose_cells(tiling, ranges->buf, ranges->len / sizeof(Range));
    const size_t capacity = plan_tile(tiling);
    uint8_t *own = state && tiling->as_series && capacity <= SHORT_TILE ? malloc(capacity) : NULL;
    PyObject *whole = NULL, *tile = NULL;
    Py_buffer room = {own};
    if (!own) {
        if (state) PyEval_RestoreThread(state);
        whole = PyObject_CallFunction(take, "n", (Py_ssize_t)capacity);
        if (!whole || PyObject_GetBuffer(whole, &room, PyBUF_WRITABLE)) {
            Py_XDECREF(whole);
            return NULL;
        }
        state = PyEval_SaveThread();
    }
    const Bytes made = make_tile(tiling, room.buf);
    const size_t start = made.at - (uint8_t *)room.buf;
    leave_room(&tiling->reading.room);
    PyEval_RestoreThread(state);
    tile = own ? PyBytes_FromStringAndSize((char *)made.at, made.length)
               : PySequence_GetSlice(whole, start, start + made.length);
    PyBuffer_Release(&room);
    Py_XDECREF(whole);
    return free(own), tile;
}

static PyObject *py_sealed_tile(PyObject *module, PyObject *args) {
    PyObject *volumes, *take;
    Py_buffer pieces, patches, ranges;
    unsigned plane;
    int floats, words;
    unsigned long long skipped;
    if (!PyArg_ParseTuple(args, "O!y*y*y*(IpKp)O", &PyDict_Type, &volumes, &pieces, &patches,
                          &ranges, &plane, &floats, &skipped, &words, &take))
        return NULL;
    Tiling tiling = {{patches.buf, patches.len / sizeof(Fetched), plane, skipped}, floats, words};
    PyObject *kept = find_parts(&tiling.reading, volumes, &pieces);
    PyObject *tile = kept ? tile_of_cells(&tiling, NULL, &ranges, take) : NULL;
    PyObject *outcome = tile ? outcome_of(&tiling.reading, tile) : NULL;
    tiling_free(&tiling);
    Py_XDECREF(kept);
    RELEASE(&pieces, &patches, &ranges);
    return outcome;
}

static bool add_disks(Growing *located, PyObject *disks, PyObject *kept) {
    for (Py_ssize_t disk = 0; disk < PyTuple_GET_SIZE(disks); disk++) {
        PyObject *volumes;
        Py_buffer pieces;
        if (!PyArg_Parse(PyTuple_GET_ITEM(disks, disk), "(O!y*)", &PyDict_Type, &volumes, &pieces))
            return false;
        const bool is_added = add_pieces(located, volumes, &pieces, disk, kept);
        PyBuffer_Release(&pieces);
        if (!is_added) return false;
    }
    return true;
}

/* As Cut.disks in sheets.py. */
static PyObject *outcomes_by_disk(const Reading *reading, size_t disks) {
    PyObject *outcomes = PyList_New(disks);
    bool are_any_left = false;
    for (size_t i = 0; i < COUNT_OF(reading->parts, Part); i++)
        are_any_left |= is_left((Part *)reading->parts.at + i);
    for (size_t disk = 0; outcomes && disk < disks; disk++) {
        unsigned long long fields = 0, bytes = 0, reads = 0;
        const Job *job = reading->jobs.at;
        for (size_t left = COUNT_OF(reading->jobs, Job); left--; job++)
            if (job->parts->disk == disk)
                fields += !job->waiting * job->row_count, bytes += job->read_bytes,
                    reads += job->disk_reads;
        PyObject *left = are_any_left ? parts_left(reading, disk, PIECE_WIDTH) : PyBytes_FromString("");
        PyObject *own = Py_BuildValue("NKKK", left, fields, bytes, reads);
        if (!own) return Py_DECREF(outcomes), NULL;
        PyList_SET_ITEM(outcomes, disk, own);
    }
    return outcomes;
}

static PyObject *py_cut_disks(PyObject *module, PyObject *args) {
    PyObject *disks, *take, *outcome = NULL;
    Py_buffer ranges;
    unsigned long long skipped;
    int spares_cache, in_turns, as_series;
    if (!PyArg_ParseTuple(args, "O!y*KpppO", &PyTuple_Type, &disks, &ranges, &skipped,
                          &spares_cache, &in_turns, &as_series, &take))
        return NULL;
    Tiling tiling = {{.skipped_shards = skipped, .is_alone = true, .spares_cache = spares_cache},
                     .as_series = as_series};
    Reading *reading = &tiling.reading;
    PyObject *kept = PyList_New(0);
    Growing located = {0};
    if (kept && add_disks(&located, disks, kept)) {
        DiskUse use = {0};
        out_of_turn = in_turns ? NULL : &use;
        PyObject *tile = tile_of_cells(&tiling, &located, &ranges, take);
        out_of_turn = NULL;
        if (tile)
            outcome = Py_BuildValue("NNNdOO", tile, served_spans(reading),
                                    outcomes_by_disk(reading, PyTuple_GET_SIZE(disks)), use.seconds,
                                    reading->is_cold ? Py_True : Py_False,
                                    reading->has_filled ? Py_True : Py_False);
    }
    tiling_free(&tiling), free(located.at);
    Py_XDECREF(kept);
    PyBuffer_Release(&ranges);
    return outcome;
}

static PyObject *sums_of(Summing *summing, const Py_buffer *given, PyObject *take) {
    const Segment *segments = given->buf;
    size_t count = given->len / sizeof *segments;
    for (const Segment *own = segments; own < segments + count; own++)
        if ((size_t)own->region >= summing->regions || own->start < 0 || own->start >= own->stop ||
            own->stop > UINT32_MAX)
            return fail("a segment must have cells, within a field, and be of a region");
    choose_segments(summing, segments, count);
    Py_buffer room;
    PyObject *sums = PyObject_CallFunction(take, "n", (Py_ssize_t)plan_sums(summing));
    if (!sums || PyObject_GetBuffer(sums, &room, PyBUF_WRITABLE) < 0) {
        Py_XDECREF(sums);
        return NULL;
    }
    Py_BEGIN_ALLOW_THREADS
    make_sums(summing, room.buf);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&room);
    return outcome_of(&summing->tiling.reading, sums);
}

static PyObject *py_sealed_sums(PyObject *module, PyObject *args) {
    PyObject *volumes, *take;
    Py_buffer pieces, patches, segments;
    unsigned regions, plane;
    if (!PyArg_ParseTuple(args, "O!y*y*y*IIO", &PyDict_Type, &volumes, &pieces, &patches,
                          &segments, &regions, &plane, &take))
        return NULL;
    Summing summing = {{{patches.buf, patches.len / sizeof(Fetched), plane}}, MAX(regions, 1)};
    PyObject *kept = find_parts(&summing.tiling.reading, volumes, &pieces);
    PyObject *outcome = kept ? sums_of(&summing, &segments, take) : NULL;
    Py_XDECREF(kept);
    summing_free(&summing);
    RELEASE(&pieces, &patches, &segments);
    return outcome;
}

static PyObject *py_restore(PyObject *module, PyObject *args) {
    PyObject *volumes;
    Py_buffer pieces, patches, destinations;
    long long start, stop;
    int plain;
    if (!PyArg_ParseTuple(args, "O!y*y*w*LLp", &PyDict_Type, &volumes, &pieces, &patches,
                          &destinations, &start, &stop, &plain))
        return NULL;
    Restoring restoring = {{patches.buf, patches.len / sizeof(Fetched), .by_caller = plain},
                           {start, stop}, destinations.buf, plain};
    PyObject *kept = find_parts(&restoring.reading, volumes, &pieces), *outcome = NULL;
    if (kept) {
        Py_BEGIN_ALLOW_THREADS
        restore_fields(&restoring);
        Py_END_ALLOW_THREADS
        outcome = outcome_of(&restoring.reading, Py_NewRef(Py_None));
    }
    Py_XDECREF(kept);
    restoring_free(&restoring);
    RELEASE(&pieces, &patches, &destinations);
    return outcome;
}

static PyObject *py_recode_plain(PyObject *module, PyObject *args) {
    Py_buffer row, plain, destination;
    Py_ssize_t count;
    int last;
    if (!PyArg_ParseTuple(args, "y*y*npw*", &row, &plain, &count, &last, &destination)) return NULL;
    Restoring restoring = {.destinations = destination.buf};
    bool fits;
    Py_BEGIN_ALLOW_THREADS
    fits = recode_plain(&restoring, ((SheetRow *)row.buf)->coding, plain.buf, count, last);
    Py_END_ALLOW_THREADS
    restoring_free(&restoring);
    RELEASE(&row, &plain, &destination);
    return restoring.reading.out_of_memory ? PyErr_NoMemory() : PyBool_FromLong(fits);
}

static PyObject *py_belt_of(PyObject *module, PyObject *args) {
    PyObject *handle;
    Py_ssize_t sheet, tile;
    if (!PyArg_ParseTuple(args, "Onn", &handle, &sheet, &tile)) return NULL;
    const SealedVolume *held = PyCapsule_GetPointer(handle, NULL);
    if (!held) return NULL;
    const TileMap map = map_of(&(Job){.held = held, .sheet = held->sheets + sheet});
    const Range belt = tile_at(&map, tile).belt;
    return Py_BuildValue("KK", (unsigned long long)belt.start, (unsigned long long)belt.stop);
}

static PyObject *py_read_ranges(PyObject *module, PyObject *args) {
    Py_buffer ranges, out;
    long long ahead;
    if (!PyArg_ParseTuple(args, "y*w*L", &ranges, &out, &ahead)) return NULL;
    bool read;
    Py_BEGIN_ALLOW_THREADS
    read = read_ranges(ranges.buf, ranges.len / sizeof(FileRange), out.buf, ahead);
    Py_END_ALLOW_THREADS
    RELEASE(&ranges, &out);
    return PyBool_FromLong(read);
}

static PyObject *py_toggle_groups(PyObject *module, PyObject *args) {
    Py_buffer bits, values, groups;
    GroupCoding coding;
    if (!PyArg_ParseTuple(args, "w*y*y*dddLi", &bits, &values, &groups, &coding.reference,
                          &coding.decimal, &coding.binary, &coding.least, &coding.order))
        return NULL;
    bool clear;
    Py_BEGIN_ALLOW_THREADS
    clear = toggle_groups(bits.buf, values.buf, groups.buf, groups.len / sizeof(Group), coding);
    Py_END_ALLOW_THREADS
    RELEASE(&bits, &values, &groups);
    return PyBool_FromLong(clear);
}

PyMethodDef sheet_methods[] = {
    {"toggle_groups", py_toggle_groups, METH_VARARGS, NULL},
    {"read_headers", py_read_headers, METH_VARARGS, NULL},
    {"new_workspace", py_new_workspace, METH_NOARGS, NULL},
    {"write_fields", py_write_fields, METH_VARARGS, NULL},
    {"write_plane", py_write_integers, METH_VARARGS, NULL},
    {"pack_sections", py_pack_sections, METH_VARARGS, NULL},
    {"unpack_lengths", py_unpack_lengths, METH_VARARGS, NULL},
    {"open_volume", py_open_volume, METH_VARARGS, NULL},
    {"locate", py_locate, METH_VARARGS, NULL},
    {"sealed_tile", py_sealed_tile, METH_VARARGS, NULL},
    {"cut_disks", py_cut_disks, METH_VARARGS, NULL},
    {"sealed_sums", py_sealed_sums, METH_VARARGS, NULL},
    {"restore", py_restore, METH_VARARGS, NULL},
    {"recode_plain", py_recode_plain, METH_VARARGS, NULL},
    {"belt_of", py_belt_of, METH_VARARGS, NULL},
    {"read_ranges", py_read_ranges, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
