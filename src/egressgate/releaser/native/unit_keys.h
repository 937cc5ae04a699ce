/* Applies unit_text.h to a column of labels, each in time that is proportional to its own size. */
#pragma once

#include "batch.h"

PyObject *read_units(PyObject *module, PyObject *arguments);
