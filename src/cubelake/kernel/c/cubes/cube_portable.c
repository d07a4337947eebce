/* The cube coder for any processor. cube_rows.h says what each function here does. */
#include "cube_coders.h"

#define LANES 4
#define TARGET

typedef uint32_t Lanes __attribute__((vector_size(16)));
typedef int32_t Signed __attribute__((vector_size(16)));
typedef float Floats __attribute__((vector_size(16)));

#define OF_TWO(type, name, order) \
    INLINE type name(type a, type b) { return b ^ ((a ^ b) & (type)(a order b)); }
OF_TWO(Signed, least, <)
OF_TWO(Signed, most, >)
OF_TWO(Lanes, least_unsigned, <)
OF_TWO(Lanes, most_unsigned, >)

INLINE Lanes pick(Lanes from, Lanes places) {
    return (Lanes){from[places[0]], from[places[1]], from[places[2]], from[places[3]]};
}

INLINE Lanes earlier(Lanes lanes, Lanes before) {
    return (Lanes){before[3], lanes[0], lanes[1], lanes[2]};
}

INLINE Lanes running_sum(Lanes lanes) {
    lanes += (Lanes){0, lanes[0], lanes[1], lanes[2]};
    return lanes + (Lanes){0, 0, lanes[0], lanes[1]};
}

INLINE Lanes widen(const uint8_t *bytes) { return (Lanes){bytes[0], bytes[1], bytes[2], bytes[3]}; }

INLINE uint32_t bits_of(Lanes truths) {
    truths &= (Lanes){1, 2, 4, 8};
    return truths[0] | truths[1] | truths[2] | truths[3];
}

INLINE uint32_t bits_after(const uint8_t *bytes, uint32_t start) {
    uint64_t word;
    memcpy(&word, bytes + start / 8, 8);
    return word >> start % 8;
}

INLINE Lanes bits_at(const uint8_t *bytes, Lanes starts) {
    return (Lanes){bits_after(bytes, starts[0]), bits_after(bytes, starts[1]),
                   bits_after(bytes, starts[2]), bits_after(bytes, starts[3])};
}

#define list_ones list_ones_by_bytes

#include "cube_decoder.h"
#include "cube_encoder.h"

const CubeCoder cube_coder_portable = {encode, decode};
