/* Clips each cell and adds it to the totals. The privacy guarantee rests on `clip_to_grid`. */
#include <float.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "kernel.h"

enum { LANE_COUNT = 8 };

/* The order of additions is fixed by this source, not by the compiler or the processor. */
static double compute_squared_norm(const double *values, size_t size) {
    double lanes[LANE_COUNT] = {0}, sum = 0;
    size_t index = 0;
    for (; index + LANE_COUNT <= size; index += LANE_COUNT) {
        for (size_t lane = 0; lane < LANE_COUNT; lane++)
            lanes[lane] += values[index + lane] * values[index + lane];
    }
    for (; index < size; index++) sum += values[index] * values[index];
    for (size_t lane = 0; lane < LANE_COUNT; lane++) sum += lanes[lane];
    return sum;
}

/* Exact: elements are below 2^31, and the floating-point scaling has already brought the sum near 2^60. */
static uint64_t compute_grid_squared_norm(const int32_t *grid, size_t size) {
    uint64_t sum = 0;
    for (size_t index = 0; index < size; index++) {
        uint32_t magnitude = (uint32_t)abs(grid[index]);
        sum += (uint64_t)magnitude * magnitude;
    }
    return sum;
}

/* Write `sums` to `grid` as integers of L2 norm at most GRID_BOUND, and return whether they were clipped.
 * This holds for any bits in `sums`, infinities and NaN included. `scratch` may equal `sums`. */
static bool clip_to_grid(const double *sums, size_t size, double clip_norm, double *scratch, int32_t *grid) {
    /* 1. Find the norm. If its square overflows, shrink the vector exactly: only its direction matters. */
    double norm = sqrt(compute_squared_norm(sums, size));
    bool is_clipped = !(norm <= clip_norm);
    if (!isfinite(norm)) {
        for (size_t index = 0; index < size; index++) {
            scratch[index] = fmax(-DBL_MAX, fmin(sums[index], DBL_MAX)) * 0x1p-540;
        }
        sums = scratch;
        norm = sqrt(compute_squared_norm(sums, size));
    }

    /* 2. Scale, and truncate toward zero. */
    double scale = (double)GRID_BOUND / (is_clipped ? norm : clip_norm);
    for (size_t index = 0; index < size; index++) grid[index] = (int32_t)(sums[index] * scale);

    /* 3. Check the bound in integers. Rounding can leave the vector just outside; each pass shrinks it. */
    while (compute_grid_squared_norm(grid, size) > (uint64_t)(GRID_BOUND * GRID_BOUND)) {
        for (size_t index = 0; index < size; index++) grid[index] -= (grid[index] > 0) - (grid[index] < 0);
    }
    return is_clipped;
}

static void add_unit(const Query *query, const void *state, double *scratch, int32_t *grid, int64_t *totals) {
    size_t size = query->size;
    const double *sums = scratch;
    if (query->kind == KIND_DENSE_HISTOGRAM) {
        for (size_t index = 0; index < size; index++) scratch[index] = ((const uint32_t *)state)[index];
    } else if (query->kind == KIND_SPARSE_HISTOGRAM) {
        size = 0;
        for (const SparseBin *entry = *(SparseBin *const *)state; entry != NULL; entry = entry->next) {
            scratch[size++] = entry->count;
        }
    } else {
        sums = state;
    }

    int64_t *counters = totals + query->size;
    counters[UNIT_COUNTER]++;
    counters[CLIPPED_UNIT_COUNTER] += clip_to_grid(sums, size, query->clip_norm, scratch, grid);

    if (query->kind == KIND_SPARSE_HISTOGRAM) {
        for (const SparseBin *entry = *(SparseBin *const *)state; entry != NULL; entry = entry->next) {
            totals[entry->bin] += *grid++;
        }
    } else {
        for (size_t index = 0; index < size; index++) totals[index] += grid[index];
    }
}

/* Zero the sums of a unit, and take it out of the unit counts. */
static void exclude_unit(const Kernel *kernel, const Unit *unit, int64_t *results) {
    for (size_t index = 0; index < kernel->group_count; index++) {
        const Group *group = &kernel->groups[index];
        if (unit->cells[index] == NULL) continue;
        memset(unit->cells[index] + sizeof(CellHeader), 0, group->cell_size_bytes - sizeof(CellHeader));
        for (const Query *query = group->queries; query < group->queries + group->query_count; query++)
            results[query->result_offset + query->size + UNIT_COUNTER]--;
    }
}

/* Whether a unit's spellings name one unit or several, no other unit's contribution changes. */
static void exclude_ambiguous_units(const Kernel *kernel, int64_t *results) {
    for (size_t slot = 0; slot < kernel->units.slot_count; slot++) {
        const Unit *unit = (const Unit *)kernel->units.slots[slot].record;
        if (unit != NULL && unit->is_ambiguous) exclude_unit(kernel, unit, results);
    }
}

MULTIVERSIONED bool kernel_clip_and_sum(const Kernel *kernel, int64_t *results) {
    double *scratch = malloc(kernel->result_count * (sizeof(double) + sizeof(int32_t)));
    if (scratch == NULL) return false;
    int32_t *grid = (int32_t *)(scratch + kernel->result_count);
    exclude_unit(kernel, kernel->evicted_unit, results);
    if (kernel->ambiguous_unit_count > 0) exclude_ambiguous_units(kernel, results);
    for (const ArenaChunk *chunk = kernel->cells.newest; chunk != NULL; chunk = chunk->previous) {
        for (const char *cell = chunk->data; cell < chunk->data + chunk->used_bytes;) {
            const Group *group = ((const CellHeader *)cell)->group;
            for (const Query *query = group->queries; query < group->queries + group->query_count; query++) {
                add_unit(query, cell + query->cell_offset, scratch, grid, results + query->result_offset);
            }
            cell += group->cell_size_bytes;
        }
    }
    free(scratch);
    for (const Group *group = kernel->groups; group < kernel->groups + kernel->group_count; group++) {
        for (const Query *query = group->queries; query < group->queries + group->query_count; query++) {
            int64_t *counters = results + query->result_offset + query->size;
            counters[ROW_USED] = group->row_count;
            for (int status = ROW_USED + 1; status < ROW_STATUS_COUNT; status++) {
                counters[status] = query->row_counts[status];
                counters[ROW_USED] -= query->row_counts[status];
            }
        }
    }
    return true;
}
