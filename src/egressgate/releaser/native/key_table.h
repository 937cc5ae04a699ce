/* A hash table from byte strings to zero-initialised values of one size. Keys are compared in full. */
#pragma once

#include <stdbool.h>
#include <stdint.h>

#include "arena.h"

typedef struct {
    uint64_t hash;
    char *record; /* The value, then the key's size as a size_t, then the key. NULL in an empty slot. */
} KeySlot;

typedef struct {
    KeySlot *slots;    /* Linear probing; at most half are occupied. */
    size_t slot_count; /* A power of two. */
    size_t key_count;
    size_t value_size_bytes; /* A multiple of 8. */
    Arena records;
} KeyTable;

bool key_table_initialize(KeyTable *table, size_t value_size_bytes);
void key_table_free(KeyTable *table);

/* Return the key's value, inserting the key if it is new, or NULL if there is no memory. Values never move.
 */
void *key_table_find_or_insert(KeyTable *table, uint64_t hash, const char *key, size_t key_size_bytes);

static inline size_t key_table_get_key_size(const KeyTable *table, const char *record) {
    return *(const size_t *)(record + table->value_size_bytes);
}

static inline const char *key_table_get_key(const KeyTable *table, const char *record) {
    return record + table->value_size_bytes + sizeof(size_t);
}

/* Return the first record with this hash, or NULL, so that a caller can prefetch it. */
static inline const char *key_table_find_candidate(const KeyTable *table, uint64_t hash) {
    size_t index_mask = table->slot_count - 1, index = hash & index_mask;
    while (table->slots[index].hash != hash && table->slots[index].record != NULL)
        index = (index + 1) & index_mask;
    return table->slots[index].record;
}

/* Return the slot at which the search for `hash` starts, so that a caller can prefetch it. */
static inline const KeySlot *key_table_get_first_slot(const KeyTable *table, uint64_t hash) {
    return &table->slots[hash & (table->slot_count - 1)];
}
