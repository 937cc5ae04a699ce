/* `decide_group` of _sampler.c for processors with AVX-512 and VAES. It computes the AES-256-CTR keystream (FIPS 197
 * and SP 800-38A) in registers, and makes the same decisions. It has no table either. */
#include <immintrin.h>

#define VAES_TARGET __attribute__((target("aes,vaes,avx512f,avx512bw,avx512dq,avx512vpopcntdq,popcnt")))
#define BROADCAST _mm512_set1_epi32

/* A group of 16 proposals fills three vectors. A batch has enough independent vectors to keep the AES units busy. */
enum { LANE_COUNT = 16, BATCH_GROUP_COUNT = 4, BATCH_VECTOR_COUNT = 3 * BATCH_GROUP_COUNT, ROUND_COUNT = 14 };

typedef __m512i Vector;

typedef struct {
    Vector values[2];
    unsigned int accepted_mask, undecided_mask;
} GroupDecisions;

static int has_vaes_kernel(void) {
    return __builtin_cpu_supports("vaes") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
           __builtin_cpu_supports("avx512vpopcntdq");
}

VAES_TARGET static __m128i expand_word(__m128i key, __m128i assist) {
    for (int index = 0; index < 3; index++) key ^= _mm_slli_si128(key, 4);
    return key ^ assist;
}

/* `aeskeygenassist` takes the round constant only as an immediate, so it is added afterwards. */
VAES_TARGET static void expand_key(const char *key, __m128i round_keys[ROUND_COUNT + 1]) {
    memcpy(round_keys, key, SEED_SIZE_BYTES);
    for (int index = 2; index <= ROUND_COUNT; index++) {
        __m128i assist = _mm_aeskeygenassist_si128(round_keys[index - 1], 0);
        if (index % 2) assist = _mm_shuffle_epi32(assist, 0xaa);
        else assist = _mm_shuffle_epi32(assist, 0xff) ^ _mm_set1_epi32(1 << (index / 2 - 1));
        round_keys[index] = expand_word(round_keys[index - 2], assist);
    }
}

/* A counter block is the big-endian `noise_block_index` in 4 bytes, 4 zero bytes, and the big-endian counter. */
VAES_TARGET static inline void encrypt_counters(const __m128i *round_keys, uint32_t noise_block_index,
                                                uint64_t first_counter, Vector keystream[BATCH_VECTOR_COUNT]) {
    Vector byte_order = _mm512_broadcast_i32x4(_mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
    Vector counters = _mm512_broadcast_i32x4(_mm_set_epi64x((uint64_t)noise_block_index << 32, first_counter)) +
                      _mm512_set_epi64(0, 3, 0, 2, 0, 1, 0, 0);
    for (int index = 0; index < BATCH_VECTOR_COUNT; index++, counters += _mm512_set_epi64(0, 4, 0, 4, 0, 4, 0, 4))
        keystream[index] = _mm512_shuffle_epi8(counters, byte_order) ^ _mm512_broadcast_i32x4(round_keys[0]);
    for (int round = 1; round < ROUND_COUNT; round++)
        for (int index = 0; index < BATCH_VECTOR_COUNT; index++)
            keystream[index] = _mm512_aesenc_epi128(keystream[index], _mm512_broadcast_i32x4(round_keys[round]));
    for (int index = 0; index < BATCH_VECTOR_COUNT; index++)
        keystream[index] = _mm512_aesenclast_epi128(keystream[index], _mm512_broadcast_i32x4(round_keys[ROUND_COUNT]));
}

VAES_TARGET static inline Vector multiply_high_lanes(Vector first, Vector second) {
    Vector even = _mm512_mul_epu32(first, second);
    Vector odd = _mm512_mul_epu32(_mm512_srli_epi64(first, 32), _mm512_srli_epi64(second, 32));
    return _mm512_mask_shuffle_epi32(odd, 0x5555, even, _MM_PERM_CDAB);
}

/* Returns the upper halves of the 16 64-bit elements of `pair`. */
VAES_TARGET static inline Vector select_upper_halves(const Vector pair[2]) {
    Vector indexes = _mm512_setr_epi32(1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31);
    return _mm512_permutex2var_epi32(pair[0], indexes, pair[1]);
}

/* `estimate_probability` in each lane. */
VAES_TARGET static inline Vector estimate_lanes(Parameters parameters, Vector block_indexes, Vector blocks_q27) {
    Vector root_q27 = _mm512_slli_epi32(multiply_high_lanes(blocks_q27, BROADCAST(parameters.scale)), 1);
    Vector exponent_q22 = _mm512_add_epi32(multiply_high_lanes(root_q27, root_q27), BROADCAST(parameters.bias));
    exponent_q22 = _mm512_sub_epi32(exponent_q22, _mm512_slli_epi32(block_indexes, 22));
    Vector fraction = _mm512_slli_epi32(exponent_q22, 10), power = BROADCAST(POWER_COEFFICIENTS[0]);
    for (size_t index = 1; index < Py_ARRAY_LENGTH(POWER_COEFFICIENTS); index++)
        power = _mm512_sub_epi32(BROADCAST(POWER_COEFFICIENTS[index]), multiply_high_lanes(power, fraction));
    return _mm512_srlv_epi32(power, _mm512_srli_epi32(exponent_q22, 22));
}

VAES_TARGET static inline GroupDecisions decide_lanes(Parameters parameters, const Vector words[3]) {
    /* Proposal i has the 32-bit words from 3i: the first two go to `low_bits`, and the third to `high`. */
    Vector low_indexes = _mm512_setr_epi32(0, 1, 3, 4, 6, 7, 9, 10, 12, 13, 15, 16, 18, 19, 21, 22);
    Vector high_indexes = _mm512_setr_epi32(2, 5, 8, 11, 14, 17, 20, 23, 26, 29, 32, 35, 38, 41, 44, 47);
    Vector low_bits[2] = {_mm512_permutex2var_epi32(words[0], low_indexes, words[1]),
                          _mm512_permutex2var_epi32(words[1], _mm512_add_epi32(low_indexes, BROADCAST(8)), words[2])};
    Vector high = _mm512_mask_permutexvar_epi32(_mm512_permutex2var_epi32(words[0], high_indexes, words[1]), 0xfc00,
                                                high_indexes, words[2]);
    Vector uniform = _mm512_srli_epi32(select_upper_halves(low_bits), 20) | _mm512_slli_epi32(high & BROADCAST(0xff), 12);
    Vector geometric = _mm512_srli_epi32(high, 8) | BROADCAST(1 << GEOMETRIC_BIT_COUNT);
    Vector block_indexes = _mm512_popcnt_epi32(~geometric & _mm512_sub_epi32(geometric, BROADCAST(1)));

    GroupDecisions decisions;
    Vector magnitudes[2], offset_mask = _mm512_set1_epi64((UINT64_C(1) << parameters.offset_bit_count) - 1);
    for (int half = 0; half < 2; half++) {
        Vector indexes = _mm512_cvtepu32_epi64(half ? _mm512_extracti64x4_epi64(block_indexes, 1)
                                                    : _mm512_castsi512_si256(block_indexes));
        Vector position = _mm512_sllv_epi64(indexes, _mm512_set1_epi64(parameters.offset_bit_count)) |
                          (low_bits[half] & offset_mask);
        Vector sign_mask = _mm512_srai_epi64(_mm512_slli_epi64(low_bits[half], 12), 63);
        magnitudes[half] = _mm512_sllv_epi64(position - sign_mask, _mm512_set1_epi64(59 - parameters.offset_bit_count));
        decisions.values[half] = position ^ sign_mask;
    }
    Vector threshold = _mm512_srli_epi32(estimate_lanes(parameters, block_indexes, select_upper_halves(magnitudes)), 9);
    Vector distance = _mm512_sub_epi32(_mm512_add_epi32(uniform, BROADCAST(1)), threshold);
    decisions.accepted_mask = _mm512_cmplt_epu32_mask(uniform, threshold);
    decisions.undecided_mask = _mm512_cmple_epu32_mask(distance, BROADCAST(2)) |
                               _mm512_cmpeq_epi32_mask(block_indexes, BROADCAST(GEOMETRIC_BIT_COUNT));
    return decisions;
}

/* Like `decide_proposals`, for the proposals of a noise block from index `start`. Returns the index of the first
 * undecided one, unless `output` is full. */
VAES_TARGET static size_t decide_keystream(Parameters parameters, const char *seed, uint32_t noise_block_index,
                                           size_t start, char *output, size_t max_sample_count, size_t *sample_count) {
    __m128i round_keys[ROUND_COUNT + 1];
    expand_key(seed, round_keys);
    size_t accepted_count = 0, first_index = start - start % LANE_COUNT;
    for (;;) {
        Vector keystream[BATCH_VECTOR_COUNT];
        encrypt_counters(round_keys, noise_block_index, first_index * PROPOSAL_SIZE_BYTES / 16, keystream);
#pragma GCC unroll 4
        for (int group = 0; group < BATCH_GROUP_COUNT; group++, first_index += LANE_COUNT) {
            GroupDecisions decisions = decide_lanes(parameters, keystream + 3 * group);
            if (__builtin_expect(!decisions.undecided_mask && first_index >= start &&
                                 max_sample_count - accepted_count >= LANE_COUNT, 1)) {
                for (int half = 0; half < 2; half++) {
                    __mmask8 mask = decisions.accepted_mask >> 8 * half;
                    Vector samples = _mm512_maskz_compress_epi64(mask, decisions.values[half]);
                    _mm512_storeu_si512(output + accepted_count * sizeof(int64_t), samples);
                    accepted_count += __builtin_popcount(mask);
                }
                continue;
            }
            int64_t values[LANE_COUNT];
            memcpy(values, decisions.values, sizeof values);
            for (size_t lane = first_index < start ? start - first_index : 0; lane < LANE_COUNT; lane++) {
                if (accepted_count == max_sample_count || decisions.undecided_mask >> lane & 1) {
                    explicit_bzero(round_keys, sizeof round_keys);
                    explicit_bzero(values, sizeof values);
                    *sample_count = accepted_count;
                    return first_index + lane;
                }
                memcpy(output + accepted_count * sizeof *values, values + lane, sizeof *values);
                accepted_count += decisions.accepted_mask >> lane & 1;
            }
        }
    }
}
