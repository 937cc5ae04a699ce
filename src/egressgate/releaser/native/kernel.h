/* Sums rows per privacy unit, clips each unit to the integer grid, and adds the units.
 *
 * A group is the set of queries that share a filter. A cell holds one unit's sums for the queries of one
 * group, and is allocated at the unit's first row that passes the filter. Rows are added to a cell one at a
 * time, in row order, so a unit's sums depend on no other unit, batch boundary or thread. Sums across units
 * are exact integers.
 *
 * Nothing here calls Python. batch.c checks every index and offset before the kernel sees it.
 */
#pragma once

#include "key_table.h"

#define GRID_BOUND (INT64_C(1) << 30) /* As in privacy/accounting.py. */

enum { MAX_GROUP_COUNT = 256, MASK_WORD_COUNT = MAX_GROUP_COUNT / 64, NULL_CODE = 0 };
enum { BLOCK_ROW_COUNT = 512 }; /* The rows that add_rows.c takes through its steps together. */

/* Values are read where Arrow's buffers have them, at any address. */
typedef int32_t UnalignedInt32 __attribute__((aligned(1), may_alias));
typedef int64_t UnalignedInt64 __attribute__((aligned(1), may_alias));
typedef float UnalignedFloat32 __attribute__((aligned(1), may_alias));
typedef double UnalignedFloat64 __attribute__((aligned(1), may_alias));

/* Compile a function and its callees for each vector width. IEEE 754 gives every version the same results. */
#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define MULTIVERSIONED __attribute__((flatten, target_clones("avx512f", "avx2", "default")))
#else
#define MULTIVERSIONED
#endif

/* As in results.RowStatus. */
typedef enum {
    ROW_USED,
    ROW_NULL_VALUE,
    ROW_NOT_A_NUMBER,
    ROW_WRONG_LENGTH,
    ROW_NON_FINITE,
    ROW_UNLISTED_CATEGORY,
    ROW_STATUS_COUNT,
} RowStatus;

/* A query's results are its totals, then these counters: one per RowStatus, units and clipped units. */
enum { UNIT_COUNTER = ROW_STATUS_COUNT, CLIPPED_UNIT_COUNTER, COUNTER_COUNT };

/* What a query stores in a cell. */
typedef enum {
    KIND_COUNT,            /* One double. */
    KIND_SUM,              /* `size` doubles. */
    KIND_DENSE_HISTOGRAM,  /* `size` uint32_t counters that saturate. */
    KIND_SPARSE_HISTOGRAM, /* The head of a list of SparseBin, so that memory does not grow with `size`. */
} QueryKind;

typedef struct SparseBin {
    struct SparseBin *next;
    size_t bin;
    double count;
} SparseBin;

typedef struct {
    QueryKind kind;
    size_t column_index; /* Of a label column for a histogram, and of a number column for a sum. */
    size_t size;
    double clip_norm;
    int32_t *bins_by_code; /* Histograms only; -1 for a code that is not a category. */
    size_t cell_offset;
    size_t result_offset;
    int64_t row_counts[ROW_STATUS_COUNT]; /* Of skipped rows; the rest of the group's rows were used. */
} Query;

typedef struct {
    Query *queries;
    size_t query_count;
    size_t cell_size_bytes;
    int64_t row_count;
    size_t match_count; /* With `match_indexes`, the group's rows in the block that is being added. */
    uint16_t match_indexes[BLOCK_ROW_COUNT];
} Group;

/* Bit g is set if group g accepts a row. */
typedef struct {
    uint64_t words[MASK_WORD_COUNT];
} GroupMask;

typedef struct {
    size_t code_count;
    GroupMask *masks_by_code; /* NULL if no filter reads this column. */
} LabelColumn;

typedef struct {
    uint64_t spelling_hash; /* Of the unit's first row. */
    bool has_spelling;
    bool is_ambiguous; /* Its rows have several spellings, so it contributes nothing. */
    char *cells[];     /* Its cell in each group, or NULL. */
} Unit;

/* A cell starts with this, and continues with the state of each query. */
typedef struct {
    Group *group;
    char **owner; /* The item of `Unit.cells` that points here. Set only during an eviction. */
} CellHeader;

/* The units whose hashes have their upper 32 bits in [start, end). */
typedef struct {
    uint64_t start;
    uint64_t end;
} Partition;

typedef struct {
    Group *groups;
    size_t group_count;
    GroupMask all_groups;
    LabelColumn *label_columns;
    size_t label_column_count;
    size_t number_column_count;
    size_t result_count;
    size_t ambiguous_unit_count;
    Arena cells;
    KeyTable units;       /* From a unit's key to its Unit. */
    KeyTable sparse_bins; /* From the address of a list head and a bin to its SparseBin. */
    /* Kernels that receive the same batches divide the units between them. A kernel counts every row of
     * `partition`, but keeps sums only below `retained_end`, which falls whenever they exceed the limit. */
    Partition partition;
    uint64_t retained_end;
    Unit *evicted_unit; /* Takes the rows from `retained_end` on, and contributes nothing. */
    size_t memory_limit_bytes;
    size_t block_row_count;       /* So few that one block's new cells are a small part of the limit. */
    uint64_t (*hash_key)(const void *key, size_t size_bytes);
} Kernel;

/* A column's values for the rows of a batch from `start_row` to `end_row`. The accessors are below. */
typedef struct {
    size_t start_row;
    size_t end_row;
    const char *elements;
    size_t element_count;
    size_t element_size_bytes;
    bool is_integer;
    const void *offsets;      /* One more than the rows, or NULL if every row has `width` elements. */
    size_t offset_size_bytes; /* 4 or 8. */
    size_t width;
    const uint8_t *statuses; /* NULL if every row has ROW_USED. */
} Rows;

/* A dictionary-encoded label column. */
typedef struct {
    const UnalignedInt32 *indexes;
    const UnalignedInt32 *codes;
    size_t dictionary_size;
} Labels;

typedef struct {
    size_t row_count;
    Rows units;
    const UnalignedInt64 *unit_hashes;
    const UnalignedInt64 *spelling_hashes;
    Labels *labels;
    Rows **numbers; /* For each column, consecutive chunks that together cover the batch. */
} Batch;

/* Return the index of the row's first element. For `end_row`, return the end of the last row. */
static inline size_t get_offset(const Rows *rows, size_t row) {
    size_t index = row - rows->start_row;
    if (rows->offsets == NULL) return index * rows->width;
    if (rows->offset_size_bytes == sizeof(int32_t))
        return (size_t)((const UnalignedInt32 *)rows->offsets)[index];
    return (size_t)((const UnalignedInt64 *)rows->offsets)[index];
}

static inline RowStatus get_status(const Rows *rows, size_t row) {
    return rows->statuses == NULL ? ROW_USED : rows->statuses[row - rows->start_row];
}

static inline int32_t get_code(const Labels *labels, size_t row) {
    return labels->codes[labels->indexes[row]];
}

static inline uint64_t get_hash_position(uint64_t hash) {
    return hash >> 32;
}

/* Return the bin of the list at `head`, which has a count of 0 if it is new, or NULL if there is no memory. */
static inline SparseBin *find_sparse_bin(Kernel *kernel, SparseBin **head, size_t bin) {
    uint64_t key[2] = {(uintptr_t)head, bin};
    return key_table_find_or_insert(&kernel->sparse_bins, kernel->hash_key(key, sizeof key), (const char *)key,
                                    sizeof key);
}

/* Return the most memory that the sums take, including while a table grows or units are evicted. */
size_t kernel_get_size_bytes(const Kernel *kernel);

/* Lower `retained_end` until the sums fit `memory_limit_bytes`. Return false if there is no memory. */
bool kernel_enforce_limit(Kernel *kernel);

/* Return false if there is no memory; the kernel's sums are then incomplete. Advances `batch->numbers`. */
bool kernel_add_batch(Kernel *kernel, Batch *batch);

/* Write the results of every query of every group to the zeroed `results`. Return false if there is no
 * memory. */
bool kernel_clip_and_sum(const Kernel *kernel, int64_t *results);
