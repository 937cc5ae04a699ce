/* Keeps a kernel within its memory limit, by dropping whole units that a later pass will sum. */
#include <string.h>

#include "kernel.h"

/* An eviction copies the records that remain, and a table that grows has old and new slots at once. */
static size_t get_table_size_bytes(const KeyTable *table) {
    return table->records.used_bytes / 4 * 7 + 2 * table->slot_count * sizeof(KeySlot);
}

size_t kernel_get_size_bytes(const Kernel *kernel) {
    return kernel->cells.used_bytes + get_table_size_bytes(&kernel->units) +
           get_table_size_bytes(&kernel->sparse_bins);
}

static void set_cell_owners(const Kernel *kernel, Unit *unit) {
    for (size_t index = 0; index < kernel->group_count; index++) {
        if (unit->cells[index] != NULL) ((CellHeader *)unit->cells[index])->owner = &unit->cells[index];
    }
}

static bool copy_retained_units(Kernel *kernel, const KeyTable *old_units) {
    kernel->ambiguous_unit_count = 0;
    for (const KeySlot *slot = old_units->slots; slot < old_units->slots + old_units->slot_count; slot++) {
        if (slot->record == NULL || get_hash_position(slot->hash) >= kernel->retained_end) continue;
        size_t key_size_bytes = key_table_get_key_size(old_units, slot->record);
        Unit *unit = key_table_find_or_insert(&kernel->units, slot->hash,
                                              key_table_get_key(old_units, slot->record), key_size_bytes);
        if (unit == NULL) return false;
        memcpy(unit, slot->record, old_units->value_size_bytes);
        kernel->ambiguous_unit_count += unit->is_ambiguous;
        set_cell_owners(kernel, unit);
    }
    return true;
}

/* Replace the list at `head`, whose bins are in the old table, by a copy in the same order. */
static bool copy_sparse_bins(Kernel *kernel, SparseBin **head) {
    for (SparseBin **link = head; *link != NULL; link = &(*link)->next) {
        SparseBin *copy = find_sparse_bin(kernel, head, (*link)->bin);
        if (copy == NULL) return false;
        *copy = **link;
        *link = copy;
    }
    return true;
}

/* Move the cells that have an owner. Each old chunk is freed before the next is copied. */
static bool move_owned_cells(Kernel *kernel, Arena *old_cells) {
    for (const ArenaChunk *chunk; (chunk = old_cells->newest) != NULL; arena_free_newest_chunk(old_cells)) {
        for (size_t offset = 0; offset < chunk->used_bytes;) {
            const CellHeader *header = (const CellHeader *)(chunk->data + offset);
            const Group *group = header->group;
            offset += group->cell_size_bytes;
            if (header->owner == NULL) continue;
            char *cell = *header->owner = arena_allocate(&kernel->cells, group->cell_size_bytes);
            if (cell == NULL) return false;
            memcpy(cell, header, group->cell_size_bytes);
            ((CellHeader *)cell)->owner = NULL;
            for (const Query *query = group->queries; query < group->queries + group->query_count; query++) {
                SparseBin **head = (SparseBin **)(cell + query->cell_offset);
                if (query->kind == KIND_SPARSE_HISTOGRAM && !copy_sparse_bins(kernel, head)) return false;
            }
        }
    }
    return true;
}

/* Drop the last quarter of the retained range. */
static bool evict_units(Kernel *kernel) {
    kernel->retained_end -= (kernel->retained_end - kernel->partition.start + 3) / 4;
    memset(kernel->evicted_unit, 0, kernel->units.value_size_bytes);
    KeyTable old_units = kernel->units, old_bins = kernel->sparse_bins;
    Arena old_cells = kernel->cells;
    kernel->cells = (Arena){0};
    bool has_memory = key_table_initialize(&kernel->units, old_units.value_size_bytes) &
                      key_table_initialize(&kernel->sparse_bins, old_bins.value_size_bytes);
    has_memory = has_memory && copy_retained_units(kernel, &old_units);
    key_table_free(&old_units);
    has_memory = has_memory && move_owned_cells(kernel, &old_cells);
    key_table_free(&old_bins);
    arena_free(&old_cells);
    return has_memory;
}

bool kernel_enforce_limit(Kernel *kernel) {
    while (kernel_get_size_bytes(kernel) > kernel->memory_limit_bytes && kernel->units.key_count > 1 &&
           kernel->retained_end - kernel->partition.start > 1) {
        if (!evict_units(kernel)) return false;
    }
    return true;
}
