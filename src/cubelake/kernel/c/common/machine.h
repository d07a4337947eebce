/* What the kernel assumes of the processor, and what it asks at run time. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "indexes and tiles are read in place, as little-endian"
#endif

/* Inner loops work on whole vectors, so they may touch this many bytes past their data. */
#define SLACK 64

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define INLINE static inline __attribute__((always_inline))

/* CUBELAKE_PORTABLE builds the slower code that other processors get, so that it can be tested
 * here: see journal/cutting.md. */
#if defined(__x86_64__) && !defined(CUBELAKE_PORTABLE)
#define X86_DISPATCH
#include <immintrin.h>
#endif

#ifdef X86_DISPATCH
extern bool found_avx2, found_wide;

/* For a function that may be called only if has_avx2(): as from Haswell and Zen on. */
#define AVX2 __attribute__((target("avx2,pclmul,bmi,bmi2,lzcnt,popcnt,sse4.2")))
static inline bool has_avx2(void) { return found_avx2; }

/* Only if has_wide(): AVX-512 as from Ice Lake and Zen 4 on. */
#define WIDE \
    __attribute__((target("avx512f,avx512bw,avx512vl,avx512dq,avx512cd,avx512vbmi,avx512vbmi2," \
                          "gfni,vpclmulqdq,pclmul,bmi,bmi2,lzcnt,popcnt,sse4.2")))
static inline bool has_wide(void) { return found_wide; }
#endif

/* Compiles a function twice and lets the loader choose, which takes glibc. */
#if defined(X86_DISPATCH) && defined(__GLIBC__) && !defined(__clang__)
#define VECTORISED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORISED
#endif

INLINE uint64_t divide_up(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit; }

INLINE unsigned bit_length(uint64_t value) { return value ? 64 - __builtin_clzll(value) : 0; }

INLINE uint64_t load_little(const uint8_t *from, unsigned bytes) {
    uint64_t value = 0;
    while (bytes--) value = value << 8 | from[bytes];
    return value;
}

INLINE uint8_t *append(uint8_t *to, const void *from, size_t bytes) {
    memcpy(to, from, bytes);
    return to + bytes;
}
