#include "machine.h"

#ifdef X86_DISPATCH
bool found_avx2, found_wide;

__attribute__((constructor)) static void ask_processor(void) {
    __builtin_cpu_init();
    found_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") &&
                 __builtin_cpu_supports("pclmul");
    /* CUBELAKE_NO_AVX512 is slower. It is only for testing and timing the AVX2 code: see
     * journal/cutting.md. */
    found_wide = __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("gfni") &&
                 __builtin_cpu_supports("vpclmulqdq") && !getenv("CUBELAKE_NO_AVX512");
}
#endif
