#include "key_table.h"

#include <string.h>

enum { MIN_SLOT_COUNT = 256 };

bool key_table_initialize(KeyTable *table, size_t value_size_bytes) {
    *table = (KeyTable){.slot_count = MIN_SLOT_COUNT, .value_size_bytes = value_size_bytes};
    table->slots = allocate_zeroed(MIN_SLOT_COUNT * sizeof(KeySlot));
    return table->slots != NULL;
}

void key_table_free(KeyTable *table) {
    free_zeroed(table->slots, table->slot_count * sizeof(KeySlot));
    arena_free(&table->records);
}

static bool double_slot_count(KeyTable *table) {
    size_t slot_count = 2 * table->slot_count;
    KeySlot *slots = allocate_zeroed(slot_count * sizeof(KeySlot));
    if (slots == NULL) return false;
    for (size_t old_index = 0; old_index < table->slot_count; old_index++) {
        KeySlot slot = table->slots[old_index];
        if (slot.record == NULL) continue;
        size_t index = slot.hash & (slot_count - 1);
        while (slots[index].record != NULL) index = (index + 1) & (slot_count - 1);
        slots[index] = slot;
    }
    free_zeroed(table->slots, table->slot_count * sizeof(KeySlot));
    table->slots = slots;
    table->slot_count = slot_count;
    return true;
}

void *key_table_find_or_insert(KeyTable *table, uint64_t hash, const char *key, size_t key_size_bytes) {
    if (2 * table->key_count >= table->slot_count && !double_slot_count(table)) return NULL;
    size_t key_offset = table->value_size_bytes + sizeof(size_t);
    size_t index_mask = table->slot_count - 1;
    size_t index = hash & index_mask;
    for (char *record; (record = table->slots[index].record) != NULL; index = (index + 1) & index_mask) {
        if (table->slots[index].hash == hash &&
            *(size_t *)(record + table->value_size_bytes) == key_size_bytes &&
            memcmp(record + key_offset, key, key_size_bytes) == 0) {
            return record;
        }
    }
    char *record = arena_allocate(&table->records, key_offset + round_up_to_8(key_size_bytes));
    if (record == NULL) return NULL;
    *(size_t *)(record + table->value_size_bytes) = key_size_bytes;
    memcpy(record + key_offset, key, key_size_bytes);
    table->slots[index] = (KeySlot){hash, record};
    table->key_count++;
    return record;
}
