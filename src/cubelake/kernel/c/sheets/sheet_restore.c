#include "sheet_takers.h"

static size_t next_piece(Reading *reading, const Job *job, size_t piece, size_t *hint) {
    const Sheet *sheet = job->sheet;
    Range cells = ((Restoring *)reading)->cells;
    piece = MAX(piece, cells.start / sheet->piece_cells);
    return piece * sheet->piece_cells < MIN(cells.stop, (uint64_t)sheet->cells) ? piece : SIZE_MAX;
}

static void open_job(Reading *reading, const Job *job) {
    Restoring *restoring = (Restoring *)reading;
    size_t at = 0;
    for (const Part *part = job->parts; part < job->parts + job->part_count; part++)
        for (int64_t i = 0; i < part->count; i++, at++) {
            Destination *to = restoring->own[at] = restoring->destinations + part->row + i;
            uint8_t *byte = (uint8_t *)(intptr_t)to->data + to->bits / 8;
            restoring->writers[at] = (BitWriter){byte, *byte >> (8 - to->bits % 8), to->bits % 8};
        }
}

static bool take_piece(Reading *reading, const Job *job, size_t piece, const Bytes *records) {
    Restoring *restoring = (Restoring *)reading;
    const SheetRow *rows = job->held->rows + job->sheet->first_row;
    Decoder *decoder = reading->decoder;
    for (size_t i = 0; i < job->row_count; i++) {
        size_t row = reading->rows[i];
        const Destination *to = restoring->own[i];
        if (!use_coding(decoder, rows[row].coding) ||
            !restore_piece(decoder, records[row], restoring->writers + i,
                           (const uint8_t *)(intptr_t)to->limit))
            return false;
        __builtin_prefetch(restoring->writers[i].at + 128, 1);
        if (!decoder->coding.has_bitmap) continue;
        uint8_t *bitmap = (uint8_t *)(intptr_t)to->bitmap;
        bitmap += (decoder->first_cell - restoring->cells.start) / 8;
        if (decoder->mask)
            memcpy(bitmap, decoder->mask, decoder->cells / 8);
        else
            memset(bitmap, 255, decoder->cells / 8);
    }
    return true;
}

static void close_job(Reading *reading, const Job *job, bool served) {
    Restoring *restoring = (Restoring *)reading;
    for (size_t i = 0; served && i < job->row_count; i++) {
        const BitWriter *writer = restoring->writers + i;
        Destination *to = restoring->own[i];
        to->bits = 8 * ((intptr_t)writer->at - to->data) + writer->pending_bits;
    }
}

void restore_fields(Restoring *restoring) {
    run_jobs(&restoring->reading, &(Taker){next_piece, open_job, take_piece, close_job},
             &cube_restorer);
}

void restoring_free(Restoring *restoring) {
    reading_free(&restoring->reading);
    cube_restoring_free(&restoring->cubes);
}
