/* The cube coder with AVX2. cube_rows.h says what each function here does. */
#include "cube_coders.h"

#ifdef X86_DISPATCH
#define LANES 8
#define TARGET AVX2

typedef uint32_t Lanes __attribute__((vector_size(32)));
typedef int32_t Signed __attribute__((vector_size(32)));
typedef float Floats __attribute__((vector_size(32)));

#define OF_TWO(type, name, instruction) \
    INLINE AVX2 type name(type a, type b) { return (type)instruction((__m256i)a, (__m256i)b); }
OF_TWO(Signed, least, _mm256_min_epi32)
OF_TWO(Signed, most, _mm256_max_epi32)
OF_TWO(Lanes, least_unsigned, _mm256_min_epu32)
OF_TWO(Lanes, most_unsigned, _mm256_max_epu32)
OF_TWO(Lanes, pick, _mm256_permutevar8x32_epi32)

INLINE AVX2 Lanes earlier(Lanes lanes, Lanes before) {
    __m256i halves = _mm256_permute2x128_si256((__m256i)before, (__m256i)lanes, 0x21);
    return (Lanes)_mm256_alignr_epi8((__m256i)lanes, halves, 12);
}

INLINE AVX2 Lanes running_sum(Lanes lanes) {
    lanes += (Lanes)_mm256_slli_si256((__m256i)lanes, 4);
    lanes += (Lanes)_mm256_slli_si256((__m256i)lanes, 8);
    __m256i totals = _mm256_shuffle_epi32((__m256i)lanes, 0xFF);
    return lanes + (Lanes)_mm256_permute2x128_si256(totals, totals, 0x08);
}

INLINE AVX2 Lanes widen(const uint8_t *bytes) {
    return (Lanes)_mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)bytes));
}

INLINE AVX2 uint32_t bits_of(Lanes truths) { return _mm256_movemask_ps((__m256)truths); }

INLINE AVX2 Lanes bits_at(const uint8_t *bytes, Lanes starts) {
    Lanes low = pick((Lanes)_mm256_loadu_si256((const __m256i *)bytes), starts >> 5);
    Lanes high = pick((Lanes)_mm256_loadu_si256((const __m256i *)(bytes + 4)), starts >> 5);
    Lanes phase = starts & 31; /* The instruction gives zero for a shift of 32. */
    return low >> phase | (Lanes)_mm256_sllv_epi32((__m256i)high, (__m256i)(32 - phase));
}

#define list_ones list_ones_by_bytes

#include "cube_decoder.h"
#include "cube_encoder.h"

const CubeCoder cube_coder_avx2 = {encode, decode};
#endif
