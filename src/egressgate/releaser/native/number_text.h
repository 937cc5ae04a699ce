/* Parses numbers and vectors that are stored as text to the nearest doubles (see _kernel.pyi).
 *
 * Each cell is read alone, in time and memory that are proportional to its own size.
 */
#pragma once

#include "batch.h"

PyObject *parse_numbers(PyObject *module, PyObject *arguments);
