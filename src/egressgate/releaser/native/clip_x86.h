/* The loops of clip.h for AVX2 and AVX-512, with the same results. GCC's own versions are slow: they add the lanes
 * one at a time, multiply in 64 bits, and convert float16 in software. Each size is a multiple of LANE_COUNT. */
#pragma once

#include <immintrin.h>

#include "clip.h"

#define TARGET_AVX2 __attribute__((target("avx2,f16c")))

typedef struct {
    __m256d halves[2];
} Lanes;

static inline const void *locate_element(Vector vector, size_t index) {
    return (const char *)vector.elements + index * get_element_size(vector.type);
}

/* A tile is too short for the hardware's prefetcher. The addresses may be outside their arrays. */
__attribute__((always_inline)) static inline void prefetch_next_tile(Vector tile, const int64_t *totals, size_t index) {
    __builtin_prefetch((void *)((uintptr_t)tile.elements + (tile.size + index) * get_element_size(tile.type)), 0, 2);
    __builtin_prefetch((void *)((uintptr_t)totals + (tile.size + index) * sizeof *totals), 0, 2);
}

TARGET_AVX2 static inline __m256 load_float32_lanes(Vector vector, size_t index) {
    const void *start = locate_element(vector, index);
    if (vector.type == TYPE_FLOAT32) return _mm256_loadu_ps(start);
    if (vector.type == TYPE_FLOAT16) return _mm256_cvtph_ps(_mm_loadu_si128(start));
    return (__m256)_mm256_slli_epi32(_mm256_cvtepu16_epi32(_mm_loadu_si128(start)), 16);
}

TARGET_AVX2 static inline Lanes load_lanes(Vector vector, size_t index) {
    if (vector.type == TYPE_FLOAT64) {
        const __m256d_u *start = locate_element(vector, index);
        return (Lanes){{start[0], start[1]}};
    }
    __m256 values = load_float32_lanes(vector, index);
    return (Lanes){{_mm256_cvtps_pd(_mm256_castps256_ps128(values)), _mm256_cvtps_pd(_mm256_extractf128_ps(values, 1))}};
}

static inline bool can_use_avx2(Vector vector) {
    return vector.size % LANE_COUNT == 0 && vector.type != TYPE_INT32 && vector.type != TYPE_INT64 &&
           __builtin_cpu_supports("avx2") && __builtin_cpu_supports("f16c");
}

TARGET_AVX2 static inline double add_squares_avx2(Vector vector, double *lanes) {
    __m256d sums[2] = {_mm256_loadu_pd(lanes), _mm256_loadu_pd(lanes + 4)};
    for (size_t index = 0; index < vector.size; index += LANE_COUNT) {
        Lanes values = load_lanes(vector, index);
        for (size_t half = 0; half < 2; half++) sums[half] += values.halves[half] * values.halves[half];
    }
    for (size_t half = 0; half < 2; half++) _mm256_storeu_pd(lanes + 4 * half, sums[half]);
    return 0;
}

TARGET_AVX2 static inline void add_elements_avx2(Vector vector, double *sums, bool is_first_row) {
    for (size_t index = 0; index < vector.size; index += LANE_COUNT) {
        Lanes values = load_lanes(vector, index);
        __m256d_u *output = (__m256d_u *)(sums + index);
        for (size_t half = 0; half < 2; half++) {
            if (!is_first_row) values.halves[half] += output[half];
            output[half] = values.halves[half];
        }
    }
}

TARGET_AVX2 static inline uint64_t add_truncated_values_avx2(Vector vector, int64_t *totals, double scale) {
    __m256i squares[2] = {{0}};
    for (size_t index = 0; index < vector.size; index += LANE_COUNT) {
        Lanes values = load_lanes(vector, index);
        prefetch_next_tile(vector, totals, index);
        __m256i_u *output = (__m256i_u *)(totals + index);
        for (size_t half = 0; half < 2; half++) {
            __m256i grid = _mm256_cvtepi32_epi64(_mm256_cvttpd_epi32(values.halves[half] * scale));
            squares[half] = _mm256_add_epi64(squares[half], _mm256_mul_epi32(grid, grid));
            output[half] = _mm256_add_epi64(output[half], grid);
        }
    }
    __m256i sums = _mm256_add_epi64(squares[0], squares[1]);
    return (uint64_t)sums[0] + (uint64_t)sums[1] + (uint64_t)sums[2] + (uint64_t)sums[3];
}

#define TARGET_AVX512 __attribute__((target("avx512f,avx512dq,f16c")))

TARGET_AVX512 static inline __m512d load_lanes_avx512(Vector vector, size_t index) {
    if (vector.type == TYPE_FLOAT64) return _mm512_loadu_pd(locate_element(vector, index));
    return _mm512_cvtps_pd(load_float32_lanes(vector, index));
}

/* Other sizes are left to AVX2, so that one machine tests both. */
static inline bool can_use_avx512(Vector vector) {
    return can_use_avx2(vector) && vector.size % (2 * LANE_COUNT) == 0 && __builtin_cpu_supports("avx512dq");
}

TARGET_AVX512 static inline double add_squares_avx512(Vector vector, double *lanes) {
    __m512d sums = _mm512_loadu_pd(lanes);
    for (size_t index = 0; index < vector.size; index += LANE_COUNT) {
        __m512d values = load_lanes_avx512(vector, index);
        sums += values * values;
    }
    _mm512_storeu_pd(lanes, sums);
    return 0;
}

TARGET_AVX512 static inline void add_elements_avx512(Vector vector, double *sums, bool is_first_row) {
    for (size_t index = 0; index < vector.size; index += LANE_COUNT) {
        __m512d values = load_lanes_avx512(vector, index);
        if (!is_first_row) values += _mm512_loadu_pd(sums + index);
        _mm512_storeu_pd(sums + index, values);
    }
}

TARGET_AVX512 static inline uint64_t add_truncated_values_avx512(Vector vector, int64_t *totals, double scale) {
    uint64_t __attribute__((vector_size(64))) squares = {0};
    uint64_t squared_norm = 0;
    for (size_t index = 0; index < vector.size; index += LANE_COUNT) {
        prefetch_next_tile(vector, totals, index);
        __m512i grid = _mm512_cvttpd_epi64(load_lanes_avx512(vector, index) * scale);
        squares += (__typeof__(squares))_mm512_mul_epi32(grid, grid);
        _mm512_storeu_si512(totals + index, _mm512_add_epi64(_mm512_loadu_si512(totals + index), grid));
    }
    for (size_t lane = 0; lane < LANE_COUNT; lane++) squared_norm += squares[lane];
    return squared_norm;
}
