/* Sums and clips the wide vectors of one unit at a time. sums/unit_sums.py knows which rows belong together. */
#pragma once

#include "batch.h"

PyObject *add_vector(PyObject *module, PyObject *arguments);
PyObject *add_clipped_vector(PyObject *module, PyObject *arguments);
PyObject *add_clipped_units(PyObject *module, PyObject *arguments);
PyObject *compute_unit_norm(PyObject *module, PyObject *arguments);
PyObject *add_unit_columns(PyObject *module, PyObject *arguments);
PyObject *enforce_clip_bound(PyObject *module, PyObject *arguments);
PyObject *advise_huge_pages(PyObject *module, PyObject *arguments);
PyObject *add_totals(PyObject *module, PyObject *arguments);
PyObject *hash_vector(PyObject *module, PyObject *arguments);
