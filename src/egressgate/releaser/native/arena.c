#define _DEFAULT_SOURCE
#include "arena.h"

#include <stdlib.h>
#include <sys/mman.h>

enum {
    MIN_CHUNK_BYTES = 32 << 10,
    MAX_CHUNK_BYTES = 8 << 20,
    HUGE_PAGE_BYTES = 2 << 20,
};

void *map_zeroed(size_t size_bytes) {
    void *block = mmap(NULL, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (block == MAP_FAILED) return NULL;
#ifdef MADV_HUGEPAGE
    /* Access is random, so page faults and TLB misses would otherwise dominate. Failure only costs time. */
    madvise(block, size_bytes, MADV_HUGEPAGE);
#endif
    return block;
}

void unmap_zeroed(void *block, size_t size_bytes) {
    if (block != NULL) munmap(block, size_bytes);
}

void *allocate_zeroed(size_t size_bytes) {
    return size_bytes < HUGE_PAGE_BYTES ? calloc(1, size_bytes) : map_zeroed(size_bytes);
}

void free_zeroed(void *block, size_t size_bytes) {
    if (size_bytes < HUGE_PAGE_BYTES) {
        free(block);
    } else {
        unmap_zeroed(block, size_bytes);
    }
}

void *arena_allocate(Arena *arena, size_t size_bytes) {
    ArenaChunk *chunk = arena->newest;
    if (chunk == NULL || sizeof(ArenaChunk) + chunk->used_bytes + size_bytes > chunk->capacity_bytes) {
        size_t capacity_bytes = chunk == NULL ? MIN_CHUNK_BYTES : 4 * chunk->capacity_bytes;
        if (capacity_bytes > MAX_CHUNK_BYTES) capacity_bytes = MAX_CHUNK_BYTES;
        while (capacity_bytes < sizeof(ArenaChunk) + size_bytes) capacity_bytes *= 2;
        chunk = allocate_zeroed(capacity_bytes);
        if (chunk == NULL) return NULL;
        chunk->previous = arena->newest;
        chunk->capacity_bytes = capacity_bytes;
        arena->newest = chunk;
    }
    void *record = chunk->data + chunk->used_bytes;
    chunk->used_bytes += size_bytes;
    arena->used_bytes += size_bytes;
    return record;
}

void arena_free_newest_chunk(Arena *arena) {
    ArenaChunk *chunk = arena->newest;
    arena->newest = chunk->previous;
    arena->used_bytes -= chunk->used_bytes;
    free_zeroed(chunk, chunk->capacity_bytes);
}

void arena_free(Arena *arena) {
    while (arena->newest != NULL) arena_free_newest_chunk(arena);
}
