/* Reads, sums, clips and adds several wide units in tiles that fit the cache (journal/wide-vectors.md). */
#pragma once

#include "clip.h"
#include "sha256.h"

typedef enum { NOT_CLIPPED, CLIPPED, NOT_ADDED } ClipResult;

/* If `elements` is NULL, they are at `offset` in the file. */
typedef struct {
    ElementType type;
    const char *elements;
    int descriptor;
    int64_t offset, block_offset; /* The latter is as in sums/vectors.py, or -1. */
} UnitRow;

/* Reads of `descriptor` extend `state`, the digest of a prefix of that file, unless it is NULL. */
typedef struct {
    int descriptor;
    Sha256 *state;
} FileDigest;

/* Return the result of `sqrt(compute_squared_norm(vector))`. */
double compute_tiled_norm(Vector vector);

/* Add the grid values from index `start` to `end` of each vector, and their squares to its `squared_norms`. */
void add_tiled_columns(int64_t *totals, const Vector *vectors, const double *scales, uint64_t *squared_norms,
                       size_t vector_count, size_t start, size_t end);

/* Unit i has the next `row_counts[i]` rows, and at least one. `workspace` has at least `size` doubles. Write a
 * ClipResult for each unit, which is NOT_ADDED if a read is short or the squared norm is not finite. */
void add_tiled_units(int64_t *totals, size_t size, const UnitRow *rows, const uint8_t *row_counts, size_t unit_count,
                     char *workspace, size_t workspace_size_bytes, double clip_norm, FileDigest digest, char *results);
