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

/* The next two keep only READ_SIZE values of a unit in memory, so a row in a file is read by each. */

/* Return the norm of the sum of `rows`, which is not finite after a short read. */
double compute_streamed_norm(const UnitRow *rows, size_t row_count, size_t size, FileDigest digest);

/* Add each unit's grid values from index `start` to `end`, and their squares to its `squared_norms`. Return false
 * after a short read. */
bool add_streamed_columns(int64_t *totals, const UnitRow *rows, const uint8_t *row_counts, size_t unit_count,
                          const double *scales, uint64_t *squared_norms, size_t start, size_t end);

/* Unit i has the next `row_counts[i]` rows, and at least one. `workspace` has at least `size` doubles. Write a
 * ClipResult for each unit, which is NOT_ADDED if a read is short or the squared norm is not finite. */
void add_tiled_units(int64_t *totals, size_t size, const UnitRow *rows, const uint8_t *row_counts, size_t unit_count,
                     char *workspace, size_t workspace_size_bytes, double clip_norm, FileDigest digest, char *results);
