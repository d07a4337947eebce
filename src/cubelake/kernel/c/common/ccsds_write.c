#include "ccsds_write_avx2.h"

size_t ccsds_most_bytes(const CcsdsOptions *options, size_t count) {
    size_t block_bits = options->option_bits + 1 + options->block_size * options->bits;
    size_t earlier_run = 16; /* with the unfinished byte */
    return divide_up((count / options->block_size + 2) * block_bits, 8) + earlier_run;
}

static void write_blocks(BitWriter *writer, const CcsdsOptions *options, CcsdsWriter *state,
                         const uint32_t *values, size_t blocks) {
#ifdef X86_DISPATCH
    if (has_avx2() && are_usual(options)) {
        write_usual_blocks(writer, *options, state, values, blocks);
        return;
    }
#endif
    BitWriter own = *writer; /* which no store of bytes can change */
    for (; blocks--; values += options->block_size) write_block(&own, options, state, values);
    *writer = own;
}

size_t ccsds_write(const CcsdsOptions *options, CcsdsWriter *state, const uint32_t *values,
                   size_t count, bool last, uint8_t *out) {
    BitWriter writer = {out, state->pending, state->pending_bits};
    size_t size = options->block_size;
    while (count) {
        size_t taken = count / size * size;
        if (taken && !state->waiting) {
            write_blocks(&writer, options, state, values, taken / size);
        } else {
            taken = MIN(count, size - state->waiting);
            memcpy(state->unfinished + state->waiting, values, taken * sizeof *values);
            state->waiting = (state->waiting + taken) % size;
            if (!state->waiting) write_blocks(&writer, options, state, state->unfinished, 1);
        }
        values += taken, count -= taken;
    }
    if (last && state->waiting) { /* The last value fills the last block. */
        for (size_t i = state->waiting; i < size; i++)
            state->unfinished[i] = state->unfinished[i - 1];
        write_blocks(&writer, options, state, state->unfinished, 1);
        state->waiting = 0;
    }
    if (last) end_zero_run(&writer, options, state, true);
    if (last && writer.pending_bits) write_bits(&writer, 0, 8 - writer.pending_bits);
    state->pending = writer.pending, state->pending_bits = writer.pending_bits;
    return writer.at - out;
}
