/* Folds unit labels as `unit_text.read_unit` does, for the labels where that is a matter of single
 * characters.
 */
#pragma once

#include "kernel.h"

enum { FOLD_TABLE_SIZE = 0x10000 };

typedef enum {
    KEYS_UNCHANGED,       /* Every label is its own key, and the output is not written. */
    KEYS_FOLDED,          /* The output is written. */
    KEYS_NEED_FOLD_TABLE, /* Many labels are irregular and not ASCII, and `fold_table` is NULL. */
} FoldResult;

typedef struct {
    char *elements;          /* As large as the labels. */
    UnalignedInt64 *offsets; /* One more than the rows. */
    uint8_t *is_irregular;   /* 1 for a label that only `read_unit` can fold. */
} FoldedKeys;

/* `fold_table` maps a code point to its folded form, of the same UTF-8 size, or to 0 if it has none. */
FoldResult fold_unit_labels(const Rows *labels, const uint16_t *fold_table, FoldedKeys keys);
