/* Adds a batch to the cells.
 *
 * Every row touches a hash slot, a unit record and a cell at random addresses. Rows therefore move through
 * the steps in blocks. Each step is a short loop over rows, which prefetches what the next step reads, so
 * that the cache misses overlap and the branches are predictable.
 */
#include <string.h>

#include "kernel.h"

enum {
    SLICE_ROW_COUNT = 8,
    CACHE_LINE_BYTES = 64,
    MAX_PREFETCH_BYTES = 1024, /* The hardware prefetcher follows a longer cell or vector by itself. */
};

/* The rows of a block that pass some filter and whose units belong to this shard. */
typedef struct {
    size_t count;
    size_t rows[BLOCK_ROW_COUNT];
    Unit *units[BLOCK_ROW_COUNT];
} Matches;

/* Rows that pass one group's filter, in ascending order, each with its unit's cell. */
typedef struct {
    size_t count;
    const size_t *rows;
    char *const *cells;
} Slice;

/* The compiler would drop a call to a function that only prefetches. */
#define PREFETCHING static inline __attribute__((always_inline))

PREFETCHING void prefetch_range(const char *start, size_t size_bytes) {
    const char *end = start + (size_bytes < MAX_PREFETCH_BYTES ? size_bytes : MAX_PREFETCH_BYTES);
    for (; start < end; start += CACHE_LINE_BYTES) __builtin_prefetch(start);
    __builtin_prefetch(end - 1);
}

/* Return false if any element is NaN or infinite. This tests the exponent bits, which compilers vectorise. */
static bool is_finite_float32(const char *elements, size_t count) {
    uint32_t carries = 0;
    for (size_t index = 0; index < count; index++) {
        uint32_t bits;
        memcpy(&bits, elements + index * sizeof bits, sizeof bits);
        carries |= (bits & UINT32_C(0x7f800000)) + UINT32_C(0x00800000);
    }
    return !(carries >> 31);
}

static bool is_finite_float64(const char *elements, size_t count) {
    uint64_t carries = 0;
    for (size_t index = 0; index < count; index++) {
        uint64_t bits;
        memcpy(&bits, elements + index * sizeof bits, sizeof bits);
        carries |= (bits & UINT64_C(0x7ff0000000000000)) + UINT64_C(0x0010000000000000);
    }
    return !(carries >> 63);
}

static RowStatus add_numbers(double *restrict sums, size_t size, const Rows *numbers, size_t row) {
    if (get_status(numbers, row) != ROW_USED) return get_status(numbers, row);
    size_t offset = get_offset(numbers, row);
    if (get_offset(numbers, row + 1) - offset != size) return ROW_WRONG_LENGTH;
    const void *elements = numbers->elements + offset * numbers->element_size_bytes;
    bool is_32_bit = numbers->element_size_bytes == 4;
    if (numbers->is_integer && is_32_bit) {
        for (size_t index = 0; index < size; index++)
            sums[index] += ((const UnalignedInt32 *)elements)[index];
    } else if (numbers->is_integer) {
        for (size_t index = 0; index < size; index++)
            sums[index] += (double)((const UnalignedInt64 *)elements)[index];
    } else if (is_32_bit) {
        if (!is_finite_float32(elements, size)) return ROW_NON_FINITE;
        for (size_t index = 0; index < size; index++)
            sums[index] += ((const UnalignedFloat32 *)elements)[index];
    } else {
        if (!is_finite_float64(elements, size)) return ROW_NON_FINITE;
        for (size_t index = 0; index < size; index++)
            sums[index] += ((const UnalignedFloat64 *)elements)[index];
    }
    return ROW_USED;
}

static bool increment_sparse_bin(Kernel *kernel, SparseBin **head, size_t bin) {
    SparseBin *entry = find_sparse_bin(kernel, head, bin);
    if (entry == NULL) return false;
    if (entry->count == 0) {
        *entry = (SparseBin){.next = *head, .bin = bin};
        *head = entry;
    }
    entry->count++;
    return true;
}

static void add_to_sums(Query *query, Rows numbers, Slice slice) {
    size_t size = query->size, cell_offset = query->cell_offset;
    for (size_t index = 0; index < slice.count; index++) {
        double *sums = (double *)(slice.cells[index] + cell_offset);
        /* A constant size removes the loops for a scalar. */
        RowStatus status = size == 1 ? add_numbers(sums, 1, &numbers, slice.rows[index])
                                     : add_numbers(sums, size, &numbers, slice.rows[index]);
        if (status != ROW_USED) query->row_counts[status]++;
    }
}

static bool add_to_histograms(Kernel *kernel, Query *query, Labels labels, Slice slice) {
    const int32_t *bins_by_code = query->bins_by_code;
    size_t cell_offset = query->cell_offset;
    bool is_dense = query->kind == KIND_DENSE_HISTOGRAM;
    for (size_t index = 0; index < slice.count; index++) {
        void *state = slice.cells[index] + cell_offset;
        int32_t code = get_code(&labels, slice.rows[index]), bin = bins_by_code[code];
        if (bin < 0) {
            query->row_counts[code == NULL_CODE ? ROW_NULL_VALUE : ROW_UNLISTED_CATEGORY]++;
        } else if (is_dense) {
            uint32_t *counter = (uint32_t *)state + bin;
            *counter += *counter != UINT32_MAX;
        } else if (!increment_sparse_bin(kernel, state, (size_t)bin)) {
            return false;
        }
    }
    return true;
}

static bool add_slice(Kernel *kernel, const Group *group, const Batch *batch, Slice slice) {
    for (Query *query = group->queries; query < group->queries + group->query_count; query++) {
        if (query->kind == KIND_COUNT) {
            for (size_t index = 0; index < slice.count; index++)
                *(double *)(slice.cells[index] + query->cell_offset) += 1;
        } else if (query->kind == KIND_SUM) {
            add_to_sums(query, *batch->numbers[query->column_index], slice);
        } else if (!add_to_histograms(kernel, query, batch->labels[query->column_index], slice)) {
            return false;
        }
    }
    return true;
}

PREFETCHING void prefetch_slice(const Group *group, const Batch *batch, Slice slice) {
    for (size_t index = 0; index < slice.count; index++)
        prefetch_range(slice.cells[index], group->cell_size_bytes);
    for (const Query *query = group->queries; query < group->queries + group->query_count; query++) {
        if (query->kind != KIND_SUM || query->size == 1) continue;
        const Rows *numbers = batch->numbers[query->column_index];
        for (size_t index = 0; index < slice.count; index++) {
            size_t offset = get_offset(numbers, slice.rows[index]);
            prefetch_range(numbers->elements + offset * numbers->element_size_bytes,
                           query->size * numbers->element_size_bytes);
        }
    }
}

/* Remove and return the first rows of `remaining`. */
static Slice take_slice(Slice *remaining) {
    Slice slice = *remaining;
    if (slice.count > SLICE_ROW_COUNT) slice.count = SLICE_ROW_COUNT;
    *remaining = (Slice){remaining->count - slice.count, slice.rows + slice.count, slice.cells + slice.count};
    return slice;
}

/* Step 1: find the matches, and list each in the groups whose filters it passes. */
static void match_rows(Kernel *kernel, const Batch *batch, size_t start, size_t end, Matches *matches) {
    /* This loop has no branch, which would be mispredicted for about every second row. */
    size_t shard_row_count = 0, match_count = 0;
    Partition partition = kernel->partition;
    for (size_t row = start; row < end; row++) {
        uint64_t position = get_hash_position((uint64_t)batch->unit_hashes[row]);
        matches->rows[shard_row_count] = row;
        shard_row_count += (position - partition.start < partition.end - partition.start) &
                           (get_status(&batch->units, row) == ROW_USED);
    }
    GroupMask masks[BLOCK_ROW_COUNT];
    for (size_t index = 0; index < shard_row_count; index++) masks[index] = kernel->all_groups;
    for (size_t column = 0; column < kernel->label_column_count; column++) {
        const GroupMask *masks_by_code = kernel->label_columns[column].masks_by_code;
        for (size_t index = 0; masks_by_code != NULL && index < shard_row_count; index++) {
            GroupMask accepted = masks_by_code[get_code(&batch->labels[column], matches->rows[index])];
            for (int word = 0; word < MASK_WORD_COUNT; word++)
                masks[index].words[word] &= accepted.words[word];
        }
    }
    Group *groups = kernel->groups;
    size_t word_count = (kernel->group_count + 63) / 64;
    for (size_t index = 0; index < shard_row_count; index++) {
        bool is_match = false;
        for (size_t word = 0; word < word_count; word++) {
            for (uint64_t bits = masks[index].words[word]; bits != 0; bits &= bits - 1) {
                Group *group = &groups[64 * word + (size_t)__builtin_ctzll(bits)];
                group->match_indexes[group->match_count++] = (uint16_t)match_count;
                is_match = true;
            }
        }
        matches->rows[match_count] = matches->rows[index];
        match_count += is_match;
    }
    matches->count = match_count;
}

static void record_spelling(Kernel *kernel, Unit *unit, uint64_t spelling_hash) {
    if (!unit->has_spelling) {
        *unit = (Unit){.spelling_hash = spelling_hash, .has_spelling = true};
    } else if (unit->spelling_hash != spelling_hash && !unit->is_ambiguous) {
        unit->is_ambiguous = true;
        kernel->ambiguous_unit_count++;
    }
}

/* Step 2: find or create each match's unit. */
static bool find_units(Kernel *kernel, const Batch *batch, Matches *matches) {
    KeyTable *table = &kernel->units;
    const UnalignedInt64 *hashes = batch->unit_hashes;
    Rows units = batch->units;
    for (size_t index = 0; index < matches->count; index++)
        __builtin_prefetch(key_table_get_first_slot(table, (uint64_t)hashes[matches->rows[index]]));
    for (size_t index = 0; index < matches->count; index++) {
        const char *record = key_table_find_candidate(table, (uint64_t)hashes[matches->rows[index]]);
        if (record == NULL) continue;
        __builtin_prefetch(record);
        __builtin_prefetch(record + table->value_size_bytes);
        __builtin_prefetch(record + table->value_size_bytes + CACHE_LINE_BYTES / 2);
    }
    for (size_t index = 0; index < matches->count; index++) {
        size_t row = matches->rows[index], offset = get_offset(&units, row);
        size_t size_bytes = get_offset(&units, row + 1) - offset;
        if (get_hash_position((uint64_t)hashes[row]) >= kernel->retained_end) {
            matches->units[index] = kernel->evicted_unit;
            continue;
        }
        matches->units[index] =
            key_table_find_or_insert(table, (uint64_t)hashes[row], units.elements + offset, size_bytes);
        if (matches->units[index] == NULL) return false;
        record_spelling(kernel, matches->units[index], (uint64_t)batch->spelling_hashes[row]);
    }
    return true;
}

/* Step 3: find or create the cell of each of the group's matches, and add the row to it. */
static bool add_matches(Kernel *kernel, size_t group_index, const Batch *batch, const Matches *matches) {
    Group *group = &kernel->groups[group_index];
    size_t rows[BLOCK_ROW_COUNT], count = group->match_count;
    char *cells[BLOCK_ROW_COUNT];
    for (size_t index = 0; index < count; index++) {
        char **cell = &matches->units[group->match_indexes[index]]->cells[group_index];
        if (*cell == NULL) {
            if ((*cell = arena_allocate(&kernel->cells, group->cell_size_bytes)) == NULL) return false;
            ((CellHeader *)*cell)->group = group;
        }
        rows[index] = matches->rows[group->match_indexes[index]];
        cells[index] = *cell;
    }
    group->row_count += (int64_t)count;
    group->match_count = 0;
    Slice remaining = {count, rows, cells}, slice = {0};
    do {
        Slice next = take_slice(&remaining);
        prefetch_slice(group, batch, next);
        if (slice.count > 0 && !add_slice(kernel, group, batch, slice)) return false;
        slice = next;
    } while (slice.count > 0);
    return true;
}

/* Select each number column's chunk for row `start`, and return the end of the block that starts there. */
static size_t start_block(const Kernel *kernel, Batch *batch, size_t start) {
    size_t end = start + kernel->block_row_count;
    if (end > batch->row_count) end = batch->row_count;
    for (size_t column = 0; column < kernel->number_column_count; column++) {
        while (batch->numbers[column]->end_row <= start) batch->numbers[column]++;
        if (batch->numbers[column]->end_row < end) end = batch->numbers[column]->end_row;
    }
    return end;
}

MULTIVERSIONED bool kernel_add_batch(Kernel *kernel, Batch *batch) {
    Matches matches;
    for (size_t start = 0, end; start < batch->row_count; start = end) {
        end = start_block(kernel, batch, start);
        match_rows(kernel, batch, start, end, &matches);
        if (!find_units(kernel, batch, &matches)) return false;
        for (size_t index = 0; index < kernel->group_count; index++) {
            if (!add_matches(kernel, index, batch, &matches)) return false;
        }
        if (!kernel_enforce_limit(kernel)) return false;
    }
    return true;
}
