#include "sha256.h"

enum { CACHE_LINE_SIZE_BYTES = 64 };

#if defined(__x86_64__) && !defined(__clang__)
#include <cpuid.h>
#include <immintrin.h>

static const uint32_t ROUND_CONSTANTS[64] = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
};

/* The caller holds the GIL. The result is cached, because CPUID traps in a virtual machine. */
static bool is_supported(void) {
    static int result = -1;
    unsigned eax, ebx, ecx, edx;
    if (result < 0) result = __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) && ebx & bit_SHA;
    return result;
}

/* Each block also prefetches `line_count` cache lines, from `address` onward. */
__attribute__((target("sha,ssse3"))) static void compress_blocks(uint32_t *words, const char *data, size_t block_count,
                                                                 uintptr_t address, size_t line_count) {
    const __m128i byte_order = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
    __m128i abef = (__m128i)(__v4su){words[5], words[4], words[1], words[0]};
    __m128i cdgh = (__m128i)(__v4su){words[7], words[6], words[3], words[2]};
    for (; block_count > 0; block_count--, data += SHA256_BLOCK_SIZE_BYTES) {
        for (size_t line = 0; line < line_count; line++, address += CACHE_LINE_SIZE_BYTES)
            __builtin_prefetch((void *)address, 0, 2);
        __m128i initial_abef = abef, initial_cdgh = cdgh, schedule[16];
#pragma GCC unroll 16
        for (size_t step = 0; step < 16; step++) {
            if (step < 4) {
                schedule[step] = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i_u *)data + step), byte_order);
            } else {
                __m128i sums = _mm_add_epi32(_mm_sha256msg1_epu32(schedule[step - 4], schedule[step - 3]),
                                             _mm_alignr_epi8(schedule[step - 1], schedule[step - 2], 4));
                schedule[step] = _mm_sha256msg2_epu32(sums, schedule[step - 1]);
            }
            __m128i inputs = _mm_add_epi32(schedule[step], _mm_loadu_si128((const __m128i_u *)ROUND_CONSTANTS + step));
            cdgh = _mm_sha256rnds2_epu32(cdgh, abef, inputs);
            abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32(inputs, 0x0e));
        }
        abef = _mm_add_epi32(abef, initial_abef);
        cdgh = _mm_add_epi32(cdgh, initial_cdgh);
    }
    __v4su first = (__v4su)abef, second = (__v4su)cdgh;
    uint32_t result[8] = {first[3], first[2], second[3], second[2], first[1], first[0], second[1], second[0]};
    memcpy(words, result, sizeof result);
}
#else
static bool is_supported(void) { return false; }

static void compress_blocks(uint32_t *Py_UNUSED(words), ...) { Py_UNREACHABLE(); }
#endif

/* Each range gets a share of the blocks in proportion to its size. */
static void compress_and_prefetch(uint32_t *words, const char *data, size_t block_count, const PrefetchRange *ranges,
                                  size_t range_count) {
    if (block_count == 0) return;
    size_t total_size_bytes = 0;
    for (size_t index = 0; index < range_count; index++) total_size_bytes += ranges[index].size_bytes;
    size_t line_count = (total_size_bytes / CACHE_LINE_SIZE_BYTES + block_count / 2) / block_count;
    for (size_t index = 0; line_count > 0 && index < range_count; index++) {
        size_t count = Py_MIN(block_count, ranges[index].size_bytes / CACHE_LINE_SIZE_BYTES / line_count);
        compress_blocks(words, data, count, ranges[index].address, line_count);
        data += count * SHA256_BLOCK_SIZE_BYTES;
        block_count -= count;
    }
    compress_blocks(words, data, block_count, 0, 0);
}

void add_sha256_data(Sha256 *state, const char *data, size_t size_bytes, const PrefetchRange *ranges, size_t range_count) {
    size_t partial_size_bytes = state->size_bytes % SHA256_BLOCK_SIZE_BYTES;
    state->size_bytes += size_bytes;
    if (partial_size_bytes > 0) {
        size_t head_size_bytes = Py_MIN(size_bytes, SHA256_BLOCK_SIZE_BYTES - partial_size_bytes);
        memcpy(state->partial_block + partial_size_bytes, data, head_size_bytes);
        if (partial_size_bytes + head_size_bytes < SHA256_BLOCK_SIZE_BYTES) return;
        compress_blocks(state->words, state->partial_block, 1, 0, 0);
        data += head_size_bytes;
        size_bytes -= head_size_bytes;
    }
    size_t tail_size_bytes = size_bytes % SHA256_BLOCK_SIZE_BYTES;
    compress_and_prefetch(state->words, data, size_bytes / SHA256_BLOCK_SIZE_BYTES, ranges, range_count);
    memcpy(state->partial_block, data + size_bytes - tail_size_bytes, tail_size_bytes);
}

Sha256 *parse_sha256(const Py_buffer *buffer) {
    bool is_valid = require(is_supported(), "the processor has no SHA extensions") &&
                    require(buffer->len == sizeof(Sha256) && (uintptr_t)buffer->buf % 8 == 0,
                            "the SHA-256 state has the wrong size or alignment");
    return is_valid ? buffer->buf : NULL;
}

PyObject *has_sha_extensions(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    return PyBool_FromLong(is_supported());
}

PyObject *update_sha256(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer state_buffer, data;
    if (!PyArg_ParseTuple(arguments, "w*y*", &state_buffer, &data)) return NULL;
    Sha256 *state = parse_sha256(&state_buffer);
    if (state != NULL) {
        Py_BEGIN_ALLOW_THREADS
        add_sha256_data(state, data.buf, (size_t)data.len, NULL, 0);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&state_buffer);
    PyBuffer_Release(&data);
    return state != NULL ? Py_NewRef(Py_None) : NULL;
}
