/* Finds and decodes single cells in Parquet pages and compressed Arrow buffers. */
#pragma once

#include "batch.h"

enum { COMPRESSED_BLOCK_SIZE_BYTES = 1 << 16, LZ4_HEADER_SIZE_BYTES = 4 };

PyObject *find_lower_levels(PyObject *module, PyObject *arguments);
PyObject *decode_dictionary_indexes(PyObject *module, PyObject *arguments);
PyObject *index_compressed_blocks(PyObject *module, PyObject *arguments);
