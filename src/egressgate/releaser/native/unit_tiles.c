#include "page_codecs.h" /* Python.h must be first. */
#include "unit_tiles.h"

#include <unistd.h>

/* In elements. A tile fits the L1 cache and a read the L2 cache. Both are multiples of LANE_COUNT, so the squares are
 * added in the order of `compute_squared_norm`. */
enum { TILE_SIZE = 1024, READ_SIZE = 32 * TILE_SIZE };

enum { MAX_GROUP_UNIT_COUNT = 8 }; /* The units of a group share one pass over the totals. */

/* `workspace` receives the float64 sums of several rows, or the elements of a single row that is in a file. */
typedef struct {
    const UnitRow *rows;
    size_t row_count;
    char *workspace;
} TiledUnit;

/* Only the last slice of a vector has a size that is not a multiple of LANE_COUNT, and is then below that. */
static inline size_t get_slice_size(size_t remaining_size, size_t max_size) {
    if (remaining_size < LANE_COUNT) return remaining_size;
    return remaining_size < max_size ? remaining_size - remaining_size % LANE_COUNT : max_size;
}

static inline Vector slice_vector(Vector vector, size_t start, size_t max_size) {
    const char *elements = (const char *)vector.elements + start * get_element_size(vector.type);
    return (Vector){elements, get_slice_size(vector.size - start, max_size), vector.type};
}

static inline void add_elements(Vector vector, double *restrict sums, bool is_first_row) {
    for (size_t index = 0; index < vector.size; index++)
        sums[index] = is_first_row ? get_element(vector, index) : sums[index] + get_element(vector, index);
}

static inline uint64_t add_truncated_values(Vector vector, int64_t *totals, double scale) {
    return add_grid_values(vector, totals, scale, 0, 1);
}

/* Define `function##_by_type`, which selects the loop for the element type and the processor. */
#if defined(__x86_64__) && !defined(__clang__)
#include "clip_x86.h"
#define DEFINE_DISPATCH(Result, function, parameters, ...)                                      \
    TARGET_AVX512 __attribute__((flatten)) static Result function##_by_type_avx512 parameters { \
        return CALL_BY_TYPE(function##_avx512, tile, __VA_ARGS__);                              \
    }                                                                                           \
    TARGET_AVX2 __attribute__((flatten)) static Result function##_by_type_avx2 parameters {     \
        return CALL_BY_TYPE(function##_avx2, tile, __VA_ARGS__);                                \
    }                                                                                           \
    __attribute__((flatten)) static Result function##_by_type parameters {                      \
        return can_use_avx512(tile) ? function##_by_type_avx512(tile, __VA_ARGS__)              \
               : can_use_avx2(tile) ? function##_by_type_avx2(tile, __VA_ARGS__)                \
                                    : CALL_BY_TYPE(function, tile, __VA_ARGS__);                \
    }
#else
#define DEFINE_DISPATCH(Result, function, parameters, ...)                 \
    __attribute__((flatten)) static Result function##_by_type parameters { \
        return CALL_BY_TYPE(function, tile, __VA_ARGS__);                  \
    }
#endif

DEFINE_DISPATCH(void, add_elements, (Vector tile, double *sums, bool is_first_row), sums, is_first_row)
DEFINE_DISPATCH(double, add_squares, (Vector tile, double *lanes), lanes)
DEFINE_DISPATCH(uint64_t, add_truncated_values, (Vector tile, int64_t *totals, double scale), totals, scale)

/* Return `size` elements from `start`, which are read into `buffer` if necessary. They are NULL after a short read. */
static inline Vector read_elements(const UnitRow *row, size_t start, size_t size, char *buffer) {
    size_t start_bytes = start * get_element_size(row->type), size_bytes = size * get_element_size(row->type);
    if (row->elements != NULL) return (Vector){row->elements + start_bytes, size, row->type};
    for (size_t done_bytes = 0, read_size_bytes; done_bytes < size_bytes; done_bytes += read_size_bytes) {
        uint64_t offset = (uint64_t)row->offset + start_bytes + done_bytes;
        read_size_bytes = size_bytes - done_bytes;
        if (row->block_offset >= 0) {
            size_t content_offset = (size_t)row->block_offset + start_bytes + done_bytes;
            size_t block_rest_bytes = COMPRESSED_BLOCK_SIZE_BYTES - content_offset % COMPRESSED_BLOCK_SIZE_BYTES;
            offset += content_offset / COMPRESSED_BLOCK_SIZE_BYTES * LZ4_HEADER_SIZE_BYTES;
            if (read_size_bytes > block_rest_bytes) read_size_bytes = block_rest_bytes;
        }
        if (pread(row->descriptor, buffer + done_bytes, read_size_bytes, (off_t)offset) != (ssize_t)read_size_bytes)
            return (Vector){NULL, size, row->type};
    }
    return (Vector){buffer, size, row->type};
}

static inline bool load_unit_range(const TiledUnit *unit, size_t start, size_t size, char *buffer) {
    if (unit->row_count == 1) {
        return unit->rows->elements != NULL ||
               read_elements(unit->rows, start, size, unit->workspace + start * get_element_size(unit->rows->type))
                       .elements != NULL;
    }
    double *sums = (double *)unit->workspace + start;
    for (size_t row = 0; row < unit->row_count; row++) {
        Vector range = read_elements(&unit->rows[row], start, size, buffer);
        if (range.elements == NULL) return false;
        add_elements_by_type(range, sums, row == 0);
    }
    return true;
}

/* Fill `vector`, which is the unit's only row or its sums, and return its norm, or NaN after a short read. */
static inline double load_unit(const TiledUnit *unit, Vector vector, char *buffer) {
    double lanes[LANE_COUNT] = {0}, tail_sum = 0;
    for (size_t start = 0; start < vector.size;) {
        Vector range = slice_vector(vector, start, READ_SIZE);
        if (!load_unit_range(unit, start, range.size, buffer)) return NAN;
        tail_sum = add_squares_by_type(range, lanes);
        start += range.size;
    }
    return sqrt(sum_lanes(lanes, tail_sum));
}

static inline Vector get_unit_vector(const TiledUnit *unit, size_t size) {
    if (unit->row_count > 1) return (Vector){unit->workspace, size, TYPE_FLOAT64};
    return (Vector){unit->rows->elements != NULL ? unit->rows->elements : unit->workspace, size, unit->rows->type};
}

static void add_group(int64_t *totals, size_t size, const TiledUnit *units, size_t unit_count, char *buffer,
                      double clip_norm, char *results) {
    Vector vectors[MAX_GROUP_UNIT_COUNT];
    double scales[MAX_GROUP_UNIT_COUNT];
    uint64_t squared_norms[MAX_GROUP_UNIT_COUNT] = {0};
    size_t vector_count = 0;
    for (size_t index = 0; index < unit_count; index++) {
        Vector vector = get_unit_vector(&units[index], size);
        double norm = buffer != NULL ? load_unit(&units[index], vector, buffer) : NAN;
        results[index] = !isfinite(norm) ? NOT_ADDED : norm > clip_norm ? CLIPPED : NOT_CLIPPED;
        if (results[index] == NOT_ADDED) continue;
        vectors[vector_count] = vector;
        scales[vector_count++] = (double)GRID_BOUND / fmax(norm, clip_norm);
    }
    for (size_t start = 0; start < size; start += get_slice_size(size - start, TILE_SIZE)) {
        for (size_t index = 0; index < vector_count; index++) {
            Vector tile = slice_vector(vectors[index], start, TILE_SIZE);
            squared_norms[index] += add_truncated_values_by_type(tile, totals + start, scales[index]);
        }
    }
    for (size_t index = 0; index < vector_count; index++)
        enforce_grid_bound(totals, vectors[index], scales[index], squared_norms[index]);
}

void add_tiled_units(int64_t *totals, size_t size, const UnitRow *rows, const uint8_t *row_counts, size_t unit_count,
                     char *workspace, size_t workspace_size_bytes, double clip_norm, char *results) {
    char *buffer = aligned_alloc(64, READ_SIZE * sizeof(double));
    for (size_t first = 0, count; first < unit_count; first += count) {
        TiledUnit units[MAX_GROUP_UNIT_COUNT];
        size_t offset = 0;
        for (count = 0; count < MAX_GROUP_UNIT_COUNT && first + count < unit_count; count++) {
            size_t row_count = row_counts[first + count];
            size_t size_bytes = size * (row_count > 1 ? sizeof(double) : get_element_size(rows->type));
            if (offset + size_bytes > workspace_size_bytes) break;
            units[count] = (TiledUnit){rows, row_count, workspace + offset};
            rows += row_count;
            offset += (size_bytes + 63) / 64 * 64;
        }
        add_group(totals, size, units, count, buffer, clip_norm, results + first);
    }
    free(buffer);
}
