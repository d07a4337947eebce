/* The cube coder with AVX-512. cube_rows.h says what each function here does. */
#include "cube_coders.h"

#ifdef X86_DISPATCH
#define LANES 16
#define TARGET WIDE

typedef uint32_t Lanes __attribute__((vector_size(64)));
typedef int32_t Signed __attribute__((vector_size(64)));
typedef float Floats __attribute__((vector_size(64)));

#define OF_TWO(type, name, instruction) \
    INLINE WIDE type name(type a, type b) { return (type)instruction((__m512i)a, (__m512i)b); }
OF_TWO(Signed, least, _mm512_min_epi32)
OF_TWO(Signed, most, _mm512_max_epi32)
OF_TWO(Lanes, least_unsigned, _mm512_min_epu32)
OF_TWO(Lanes, most_unsigned, _mm512_max_epu32)

INLINE WIDE Lanes pick(Lanes from, Lanes places) {
    return (Lanes)_mm512_permutexvar_epi32((__m512i)places, (__m512i)from);
}

#define MOVED_UP(lanes, before, count) \
    (Lanes) _mm512_alignr_epi32((__m512i)(lanes), (__m512i)(before), LANES - (count))

INLINE WIDE Lanes earlier(Lanes lanes, Lanes before) { return MOVED_UP(lanes, before, 1); }

INLINE WIDE Lanes running_sum(Lanes lanes) {
    const Lanes zero = {0};
    lanes += MOVED_UP(lanes, zero, 1);
    lanes += MOVED_UP(lanes, zero, 2);
    lanes += MOVED_UP(lanes, zero, 4);
    return lanes + MOVED_UP(lanes, zero, 8);
}

INLINE WIDE Lanes widen(const uint8_t *bytes) {
    return (Lanes)_mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)bytes));
}

INLINE WIDE uint32_t bits_of(Lanes truths) { return _mm512_movepi32_mask((__m512i)truths); }

INLINE WIDE Lanes bits_at(const uint8_t *bytes, Lanes starts) {
    Lanes words = (Lanes)_mm512_loadu_si512(bytes), places = starts >> 5;
    return (Lanes)_mm512_shrdv_epi32((__m512i)pick(words, places), (__m512i)pick(words, places + 1),
                                     (__m512i)starts);
}

INLINE WIDE unsigned list_ones(uint64_t word, uint8_t first, uint8_t *out) {
    const __m512i places = _mm512_setr_epi64(
        0x0706050403020100, 0x0f0e0d0c0b0a0908, 0x1716151413121110, 0x1f1e1d1c1b1a1918,
        0x2726252423222120, 0x2f2e2d2c2b2a2928, 0x3736353433323130, 0x3f3e3d3c3b3a3938);
    __m512i passed = _mm512_add_epi8(places, _mm512_set1_epi8(first));
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi8(word, passed));
    return __builtin_popcountll(word);
}

#include "cube_decoder.h"
#include "cube_encoder.h"
#include "cube_narrow.h"

const CubeCoder cube_coder_avx512 = {encode, decode, decode_narrow};
#endif
