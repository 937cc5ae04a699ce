/* The module's functions on text (see _kernel.pyi). Each checks its arguments, then releases the GIL. */
#pragma once

#include "batch.h"
#include "byte_vector.h"

/* Return the content as a bytes object, or raise MemoryError if an append failed. */
PyObject *copy_bytes(ByteVector vector);

static inline Span get_cell(const Rows *cells, size_t row) {
    return make_span(cells->elements + get_offset(cells, row), cells->elements + get_offset(cells, row + 1));
}

PyObject *count_byte(PyObject *module, PyObject *arguments);
PyObject *scan_rows(PyObject *module, PyObject *arguments);
PyObject *split_delimited_rows(PyObject *module, PyObject *arguments);
PyObject *split_json_lines(PyObject *module, PyObject *arguments);
