/* Zero-filled records that never move and are freed together. */
#pragma once

#include <stddef.h>

typedef struct ArenaChunk {
    struct ArenaChunk *previous;
    size_t capacity_bytes; /* Including this header. */
    size_t used_bytes;     /* Of `data`. */
    _Alignas(8) char data[];
} ArenaChunk;

/* A zeroed Arena is empty. */
typedef struct {
    ArenaChunk *newest;
    size_t used_bytes;
} Arena;

static inline size_t round_up_to_8(size_t size_bytes) {
    return (size_bytes + 7) / 8 * 8;
}

/* Return `size_bytes` (a multiple of 8) of zeroed memory, or NULL if there is no memory. */
void *arena_allocate(Arena *arena, size_t size_bytes);
void arena_free_newest_chunk(Arena *arena);
void arena_free(Arena *arena);

/* Like calloc and free, but the block asks for huge pages, and its memory returns to the system at once. */
void *map_zeroed(size_t size_bytes);
void unmap_zeroed(void *block, size_t size_bytes);

/* Like `map_zeroed` for a large block, and like calloc for a small one. */
void *allocate_zeroed(size_t size_bytes);
void free_zeroed(void *block, size_t size_bytes);
