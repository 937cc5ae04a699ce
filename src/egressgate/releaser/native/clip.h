/* Clips one unit's vector to the integer grid. The privacy guarantee rests on `enforce_grid_bound`.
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

/* Evaluate `function(vector, ...)` with a constant type. */
#define CALL_AS(constant, function, vector, ...) function((Vector){vector.elements, vector.size, constant}, __VA_ARGS__)
#define CALL_BY_TYPE(function, vector, ...)                                                  \
    (vector.type == TYPE_FLOAT16    ? CALL_AS(TYPE_FLOAT16, function, vector, __VA_ARGS__)   \
     : vector.type == TYPE_BFLOAT16 ? CALL_AS(TYPE_BFLOAT16, function, vector, __VA_ARGS__)  \
     : vector.type == TYPE_FLOAT32  ? CALL_AS(TYPE_FLOAT32, function, vector, __VA_ARGS__)   \
     : vector.type == TYPE_INT32    ? CALL_AS(TYPE_INT32, function, vector, __VA_ARGS__)     \
     : vector.type == TYPE_INT64    ? CALL_AS(TYPE_INT64, function, vector, __VA_ARGS__)     \
                                    : CALL_AS(TYPE_FLOAT64, function, vector, __VA_ARGS__))

/* In bytes, or 0 for an unknown type. */
static inline size_t get_element_size(ElementType type) {
    return type == TYPE_FLOAT16 || type == TYPE_BFLOAT16 ? 2
           : type == TYPE_FLOAT32 || type == TYPE_INT32  ? 4
           : type == TYPE_FLOAT64 || type == TYPE_INT64  ? 8
                                                         : 0;
}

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

/* Add the squares to `lanes`, and return the sum of those that remain after the last multiple of LANE_COUNT. */
static inline double add_squares(Vector vector, double *restrict lanes) {
    double squares[CLIP_BLOCK_SIZE], sum = 0;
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
    return sum;
}

static inline double sum_lanes(const double *lanes, double tail_sum) {
    for (size_t lane = 0; lane < LANE_COUNT; lane++) tail_sum += lanes[lane];
    return tail_sum;
}

/* The order of additions is fixed by this source, not by the compiler or the processor. */
static inline double compute_squared_norm(Vector vector) {
    double lanes[LANE_COUNT] = {0}, tail_sum = add_squares(vector, lanes);
    return sum_lanes(lanes, tail_sum);
}

/* Scale an element, truncate it toward zero, and move it `step_count` further toward zero. */
static inline int32_t get_grid_value(Vector vector, size_t index, double scale, int32_t step_count) {
    int32_t value = (int32_t)(get_element(vector, index) * scale);
    return value - (value > step_count ? step_count : value < -step_count ? -step_count : value);
}

/* Add `sign` times the grid values, and return their squared norm. That is exact: they are below 2^31, and the
 * floating-point scaling has already brought it near 2^60 at most. */
static inline uint64_t add_grid_values(Vector vector, int64_t *restrict totals, double scale, int32_t step_count,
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

/* `totals` holds the vector's grid values, whose squared norm is given. Rounding can leave them just outside the
 * bound. Each iteration replaces them by smaller ones. */
static inline void enforce_grid_bound(int64_t *totals, Vector vector, double scale, uint64_t squared_norm) {
    for (int32_t step_count = 0; squared_norm > (uint64_t)(GRID_BOUND * GRID_BOUND); step_count++) {
        add_grid_values(vector, totals, scale, step_count, -1);
        squared_norm = add_grid_values(vector, totals, scale, step_count + 1, 1);
    }
}

/* Add integers of L2 norm at most GRID_BOUND to `totals`. `divisor` is finite, and at least the vector's norm. */
static inline void add_clipped(int64_t *totals, Vector vector, double divisor) {
    double scale = (double)GRID_BOUND / divisor;
    enforce_grid_bound(totals, vector, scale, add_grid_values(vector, totals, scale, 0, 1));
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
