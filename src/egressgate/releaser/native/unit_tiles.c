#include "page_codecs.h" /* Python.h must be first. */
#include "unit_tiles.h"

#include <unistd.h>

/* In elements. A tile fits the L1 cache and a read the L2 cache. Both are multiples of LANE_COUNT, so the squares are
 * added in the order of `compute_squared_norm`. */
enum { TILE_SIZE = 1024, READ_SIZE = 32 * TILE_SIZE };

enum { BUFFER_SIZE_BYTES = READ_SIZE * sizeof(double) };

enum { MAX_GAP_SIZE_BYTES = 1 << 26 }; /* Hashing a longer gap between two rows would delay a cancellation. */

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

/* Units whose norms are known. Their first `added_size` grid values are in the totals. */
typedef struct {
    Vector vectors[MAX_GROUP_UNIT_COUNT];
    double scales[MAX_GROUP_UNIT_COUNT];
    uint64_t squared_norms[MAX_GROUP_UNIT_COUNT];
    size_t unit_count, added_size;
} ScaledGroup;

/* With a digest, each read of the next group adds `step_size` values of `pending`, which hashing prefetches. */
typedef struct {
    int64_t *totals;
    size_t size, step_size;
    char *buffer; /* Of BUFFER_SIZE_BYTES. */
    FileDigest digest;
    ScaledGroup pending;
} Pipeline;

static void add_tiled_columns(int64_t *totals, const Vector *vectors, const double *scales, uint64_t *squared_norms,
                              size_t vector_count, size_t start, size_t end) {
    for (; vector_count > 0 && start < end; start += get_slice_size(end - start, TILE_SIZE)) {
        for (size_t index = 0; index < vector_count; index++) {
            Vector tile = slice_vector((Vector){vectors[index].elements, end, vectors[index].type}, start, TILE_SIZE);
            squared_norms[index] += add_truncated_values_by_type(tile, totals + start, scales[index]);
        }
    }
}

static void add_pending_values(Pipeline *pipeline, size_t value_count) {
    ScaledGroup *group = &pipeline->pending;
    size_t end = Py_MIN(pipeline->size, group->added_size + value_count);
    add_tiled_columns(pipeline->totals, group->vectors, group->scales, group->squared_norms, group->unit_count,
                      group->added_size, end);
    group->added_size = end;
}

static void finish_pending_group(Pipeline *pipeline) {
    ScaledGroup *group = &pipeline->pending;
    add_pending_values(pipeline, pipeline->size);
    for (size_t index = 0; index < group->unit_count; index++)
        enforce_grid_bound(pipeline->totals, group->vectors[index], group->scales[index], group->squared_norms[index]);
    group->unit_count = 0;
}

/* Return whether the digest then ends at element `start` of `row`. The caller hashes what is omitted. */
static bool hash_gap(Pipeline *pipeline, const UnitRow *row, size_t start) {
    Sha256 *state = pipeline->digest.state;
    if (state == NULL || row->elements != NULL || row->descriptor != pipeline->digest.descriptor || row->block_offset >= 0)
        return false;
    uint64_t offset = (uint64_t)row->offset + start * get_element_size(row->type);
    while (state->size_bytes < offset && offset - state->size_bytes <= MAX_GAP_SIZE_BYTES) {
        size_t size_bytes = Py_MIN(offset - state->size_bytes, (uint64_t)BUFFER_SIZE_BYTES);
        if (pread(row->descriptor, pipeline->buffer, size_bytes, (off_t)state->size_bytes) != (ssize_t)size_bytes) break;
        add_sha256_data(state, pipeline->buffer, size_bytes, NULL, 0);
    }
    return state->size_bytes == offset;
}

static inline PrefetchRange locate_range(Vector vector, size_t start, size_t size) {
    size_t element_size = get_element_size(vector.type);
    return (PrefetchRange){(uintptr_t)vector.elements + start * element_size, size * element_size};
}

/* Hash `range` while prefetching `output` and the next step of the pending group, and then add that step. */
static void hash_range(Pipeline *pipeline, Vector range, PrefetchRange output) {
    const ScaledGroup *group = &pipeline->pending;
    size_t step_size = (pipeline->step_size * range.size / READ_SIZE + TILE_SIZE - 1) / TILE_SIZE * TILE_SIZE;
    step_size = group->unit_count > 0 ? Py_MIN(step_size, pipeline->size - group->added_size) : 0;
    Vector totals = {pipeline->totals, pipeline->size, TYPE_INT64};
    PrefetchRange ranges[2 + MAX_GROUP_UNIT_COUNT] = {output, locate_range(totals, group->added_size, step_size)};
    for (size_t index = 0; index < group->unit_count; index++)
        ranges[2 + index] = locate_range(group->vectors[index], group->added_size, step_size);
    add_sha256_data(pipeline->digest.state, range.elements, range.size * get_element_size(range.type), ranges,
                    2 + group->unit_count);
    add_pending_values(pipeline, step_size);
}

/* Read `size` elements from `start` of one row into `vector`, or add them to it if the unit has several rows. */
static bool load_row_range(Pipeline *pipeline, const TiledUnit *unit, size_t row_index, Vector vector, size_t start,
                           size_t size) {
    const UnitRow *row = &unit->rows[row_index];
    bool is_sum = unit->row_count > 1, is_hashed = hash_gap(pipeline, row, start);
    char *output = unit->workspace + start * get_element_size(vector.type);
    Vector range = read_elements(row, start, size, is_sum ? pipeline->buffer : output);
    if (range.elements == NULL) return false;
    if (is_hashed) hash_range(pipeline, range, locate_range(vector, is_sum ? start : start + size, size));
    if (is_sum) add_elements_by_type(range, (double *)output, row_index == 0);
    return true;
}

/* Fill `vector`, which is the unit's only row or its sums, and return its norm, or NaN after a short read.
 * A digest needs the bytes in file order, so each pass over `vector` then reads only one row. */
static double load_unit(Pipeline *pipeline, const TiledUnit *unit, Vector vector) {
    double lanes[LANE_COUNT] = {0}, tail_sum = 0;
    size_t pass_row_count = pipeline->digest.state != NULL ? 1 : unit->row_count;
    for (size_t end_row = pass_row_count; end_row <= unit->row_count; end_row += pass_row_count) {
        for (size_t start = 0; start < vector.size;) {
            Vector range = slice_vector(vector, start, READ_SIZE);
            for (size_t row_index = end_row - pass_row_count; row_index < end_row; row_index++) {
                if (!load_row_range(pipeline, unit, row_index, vector, start, range.size)) return NAN;
            }
            if (end_row == unit->row_count) tail_sum = add_squares_by_type(range, lanes);
            start += range.size;
        }
    }
    return sqrt(sum_lanes(lanes, tail_sum));
}

static inline Vector get_unit_vector(const TiledUnit *unit, size_t size) {
    if (unit->row_count > 1) return (Vector){unit->workspace, size, TYPE_FLOAT64};
    return (Vector){unit->rows->elements != NULL ? unit->rows->elements : unit->workspace, size, unit->rows->type};
}

/* Finish the pending group, and replace it by `units`. */
static void load_group(Pipeline *pipeline, const TiledUnit *units, size_t unit_count, double clip_norm, char *results) {
    ScaledGroup group = {0};
    for (size_t index = 0; index < unit_count; index++) {
        Vector vector = get_unit_vector(&units[index], pipeline->size);
        double norm = pipeline->buffer != NULL ? load_unit(pipeline, &units[index], vector) : NAN;
        results[index] = !isfinite(norm) ? NOT_ADDED : norm > clip_norm ? CLIPPED : NOT_CLIPPED;
        if (results[index] == NOT_ADDED) continue;
        group.vectors[group.unit_count] = vector;
        group.scales[group.unit_count++] = (double)GRID_BOUND / fmax(norm, clip_norm);
    }
    finish_pending_group(pipeline);
    pipeline->pending = group;
}

void add_tiled_units(int64_t *totals, size_t size, const UnitRow *rows, const uint8_t *row_counts, size_t unit_count,
                     char *workspace, size_t workspace_size_bytes, double clip_norm, FileDigest digest, char *results) {
    Pipeline pipeline = {.totals = totals, .size = size, .buffer = aligned_alloc(64, BUFFER_SIZE_BYTES), .digest = digest};
    size_t half_size_bytes = workspace_size_bytes / 128 * 64;
    bool is_double_buffered = digest.state != NULL && half_size_bytes >= size * sizeof(double);
    size_t capacity_bytes = is_double_buffered ? half_size_bytes : workspace_size_bytes, group_offset = 0;
    for (size_t first = 0, count; first < unit_count; first += count) {
        TiledUnit units[MAX_GROUP_UNIT_COUNT];
        const UnitRow *first_row = rows;
        size_t offset = 0;
        for (count = 0; count < MAX_GROUP_UNIT_COUNT && first + count < unit_count; count++) {
            size_t row_count = row_counts[first + count];
            size_t size_bytes = size * (row_count > 1 ? sizeof(double) : get_element_size(rows->type));
            if (offset + size_bytes > capacity_bytes) break;
            units[count] = (TiledUnit){rows, row_count, workspace + group_offset + offset};
            rows += row_count;
            offset += (size_bytes + 63) / 64 * 64;
        }
        pipeline.step_size = READ_SIZE / (size_t)(rows - first_row);
        load_group(&pipeline, units, count, clip_norm, results + first);
        if (is_double_buffered) group_offset = half_size_bytes - group_offset;
        else finish_pending_group(&pipeline);
    }
    finish_pending_group(&pipeline);
    free(pipeline.buffer);
}

/* Return `size` values from `start` of the only row, or of the rows' sums. They are NULL after a short read.
 * `pipeline->buffer` has twice BUFFER_SIZE_BYTES. */
static Vector read_unit_range(Pipeline *pipeline, const UnitRow *rows, size_t row_count, size_t start, size_t size) {
    double *sums = (double *)(pipeline->buffer + BUFFER_SIZE_BYTES);
    for (size_t index = 0; index < row_count; index++) {
        bool is_hashed = index == 0 && hash_gap(pipeline, rows, start);
        Vector range = read_elements(&rows[index], start, size, pipeline->buffer);
        if (range.elements != NULL && is_hashed) hash_range(pipeline, range, (PrefetchRange){0});
        if (range.elements == NULL || row_count == 1) return range;
        add_elements_by_type(range, sums, index == 0);
    }
    return (Vector){sums, size, TYPE_FLOAT64};
}

double compute_streamed_norm(const UnitRow *rows, size_t row_count, size_t size, FileDigest digest) {
    Pipeline pipeline = {.buffer = aligned_alloc(64, 2 * BUFFER_SIZE_BYTES), .digest = digest};
    double lanes[LANE_COUNT] = {0}, tail_sum = pipeline.buffer != NULL ? 0 : NAN;
    for (size_t start = 0; start < size && !isnan(tail_sum); start += get_slice_size(size - start, READ_SIZE)) {
        Vector range = read_unit_range(&pipeline, rows, row_count, start, get_slice_size(size - start, READ_SIZE));
        tail_sum = range.elements != NULL ? add_squares_by_type(range, lanes) : NAN;
    }
    free(pipeline.buffer);
    return sqrt(sum_lanes(lanes, tail_sum));
}

bool add_streamed_columns(int64_t *totals, const UnitRow *rows, const uint8_t *row_counts, size_t unit_count,
                          const double *scales, uint64_t *squared_norms, size_t start, size_t end) {
    Pipeline pipeline = {.buffer = aligned_alloc(64, 2 * BUFFER_SIZE_BYTES)};
    bool is_whole = pipeline.buffer != NULL;
    for (; is_whole && start < end; start += get_slice_size(end - start, READ_SIZE)) {
        const UnitRow *unit_rows = rows;
        for (size_t index = 0; is_whole && index < unit_count; unit_rows += row_counts[index++]) {
            size_t size = get_slice_size(end - start, READ_SIZE);
            Vector range = read_unit_range(&pipeline, unit_rows, row_counts[index], start, size);
            if ((is_whole = range.elements != NULL))
                add_tiled_columns(totals + start, &range, &scales[index], &squared_norms[index], 1, 0, size);
        }
    }
    free(pipeline.buffer);
    return is_whole;
}
