/* Clips one unit's vector to the integer grid. The privacy guarantee rests on `add_clipped`.
 *
 * Each caller passes a constant `type`, so that the compiler builds a vectorised loop for each.
 */
#pragma once

#include <float.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "kernel.h"

enum { LANE_COUNT = 8, CLIP_BLOCK_SIZE = 64 };

/* The struct format codes, and one for bfloat16. */
typedef enum {
    TYPE_FLOAT16 = 'e',
    TYPE_BFLOAT16 = 'E',
    TYPE_FLOAT32 = 'f',
    TYPE_FLOAT64 = 'd',
    TYPE_INT32 = 'i',
    TYPE_INT64 = 'q',
} ElementType;

typedef struct {
    const void *elements;
    size_t size;
    ElementType type;
} Vector;

typedef uint16_t UnalignedUint16 __attribute__((aligned(1), may_alias));

typedef union {
    uint32_t bits;
    float value;
} Float32Bits;

/* It has no branch, and no arithmetic on subnormal numbers, which is slow on some processors. */
static inline float convert_float16(uint32_t bits) {
    uint32_t magnitude = bits & 0x7fff;
    uint32_t subnormal_mask = -(uint32_t)(magnitude < 0x400), non_finite_mask = -(uint32_t)(magnitude >= 0x7c00);
    Float32Bits result = {((magnitude << 13) + (112 << 23) + (subnormal_mask & 1 << 23)) | (non_finite_mask & 255 << 23)};
    result.value -= (Float32Bits){subnormal_mask & 113 << 23}.value;
    result.bits |= (bits & 0x8000) << 16;
    return result.value;
}

static inline double get_element(Vector vector, size_t index) {
    switch (vector.type) {
    case TYPE_FLOAT16: return convert_float16(((const UnalignedUint16 *)vector.elements)[index]);
    case TYPE_BFLOAT16: return (Float32Bits){(uint32_t)((const UnalignedUint16 *)vector.elements)[index] << 16}.value;
    case TYPE_FLOAT32: return ((const UnalignedFloat32 *)vector.elements)[index];
    case TYPE_INT32: return ((const UnalignedInt32 *)vector.elements)[index];
    case TYPE_INT64: return (double)((const UnalignedInt64 *)vector.elements)[index];
    default: return ((const UnalignedFloat64 *)vector.elements)[index];
    }
}

/* The order of additions is fixed by this source, not by the compiler or the processor. */
static inline double compute_squared_norm(Vector vector) {
    double lanes[LANE_COUNT] = {0}, squares[CLIP_BLOCK_SIZE], sum = 0;
    size_t start = 0;
    for (; start + CLIP_BLOCK_SIZE <= vector.size; start += CLIP_BLOCK_SIZE) {
        for (size_t index = 0; index < CLIP_BLOCK_SIZE; index++)
            squares[index] = get_element(vector, start + index) * get_element(vector, start + index);
        for (size_t index = 0; index < CLIP_BLOCK_SIZE; index += LANE_COUNT) {
            for (size_t lane = 0; lane < LANE_COUNT; lane++) lanes[lane] += squares[index + lane];
        }
    }
    for (; start + LANE_COUNT <= vector.size; start += LANE_COUNT) {
        for (size_t lane = 0; lane < LANE_COUNT; lane++)
            lanes[lane] += get_element(vector, start + lane) * get_element(vector, start + lane);
    }
    for (; start < vector.size; start++) sum += get_element(vector, start) * get_element(vector, start);
    for (size_t lane = 0; lane < LANE_COUNT; lane++) sum += lanes[lane];
    return sum;
}

/* Scale an element, truncate it toward zero, and move it `step_count` further toward zero. */
static inline int32_t get_grid_value(Vector vector, size_t index, double scale, int32_t step_count) {
    int32_t value = (int32_t)(get_element(vector, index) * scale);
    return value - (value > step_count ? step_count : value < -step_count ? -step_count : value);
}

/* Add `sign` times the grid values, and return their squared norm. That is exact: they are below 2^31, and the
 * floating-point scaling has already brought it near 2^60 at most. */
static inline uint64_t add_grid_values(int64_t *restrict totals, Vector vector, double scale, int32_t step_count,
                                       int32_t sign) {
    uint64_t squared_norm = 0;
    for (size_t index = 0; index < vector.size; index++) {
        int32_t value = step_count ? get_grid_value(vector, index, scale, step_count)
                                   : (int32_t)(get_element(vector, index) * scale);
        uint32_t magnitude = (uint32_t)abs(value);
        squared_norm += (uint64_t)magnitude * magnitude;
        totals[index] += sign * value;
    }
    return squared_norm;
}

/* Add integers of L2 norm at most GRID_BOUND to `totals`. `divisor` is finite, and at least the vector's norm. */
static inline void add_clipped(int64_t *totals, Vector vector, double divisor) {
    double scale = (double)GRID_BOUND / divisor;
    uint64_t squared_norm = add_grid_values(totals, vector, scale, 0, 1);
    /* Rounding can leave the vector just outside the bound. Each iteration replaces it by a smaller one. */
    for (int32_t step_count = 0; squared_norm > (uint64_t)(GRID_BOUND * GRID_BOUND); step_count++) {
        add_grid_values(totals, vector, scale, step_count, -1);
        squared_norm = add_grid_values(totals, vector, scale, step_count + 1, 1);
    }
}

/* Clip and add a unit's sums, and return whether they were clipped. The bound holds for any bits in `sums`,
 * infinities and NaN included. `scratch` may equal `sums`. */
static inline bool add_clipped_sums(int64_t *totals, const void *sums, size_t size, double clip_norm, double *scratch) {
    Vector vector = {sums, size, TYPE_FLOAT64};
    double norm = sqrt(compute_squared_norm(vector));
    bool is_clipped = !(norm <= clip_norm);
    if (!isfinite(norm)) { /* Its square overflows, so shrink the vector exactly: only its direction matters. */
        for (size_t index = 0; index < size; index++)
            scratch[index] = fmax(-DBL_MAX, fmin(get_element(vector, index), DBL_MAX)) * 0x1p-540;
        vector.elements = scratch;
        norm = sqrt(compute_squared_norm(vector));
    }
    add_clipped(totals, vector, is_clipped ? norm : clip_norm);
    return is_clipped;
}
