/* Clips each cell and adds it to the totals. */
#include "clip.h"

static void add_unit(const Query *query, const void *state, double *scratch, int64_t *grid, int64_t *totals) {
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
    if (query->kind != KIND_SPARSE_HISTOGRAM) {
        counters[CLIPPED_UNIT_COUNTER] += add_clipped_sums(totals, sums, size, query->clip_norm, scratch);
        return;
    }
    memset(grid, 0, size * sizeof *grid);
    counters[CLIPPED_UNIT_COUNTER] += add_clipped_sums(grid, sums, size, query->clip_norm, scratch);
    for (const SparseBin *entry = *(SparseBin *const *)state; entry != NULL; entry = entry->next)
        totals[entry->bin] += *grid++;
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
    double *scratch = malloc(kernel->result_count * (sizeof(double) + sizeof(int64_t)));
    if (scratch == NULL) return false;
    int64_t *grid = (int64_t *)(scratch + kernel->result_count);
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
