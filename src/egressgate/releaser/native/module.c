/* The Python module (see _kernel.pyi). It checks every argument, then runs the kernel without the GIL. */
#include "duplicate_filter.h"
#include "hash_set.h"
#include "page_codecs.h"
#include "part_io.h"
#include "row_keys.h"
#include "sha256.h"
#include "text_functions.h"
#include "unit_keys.h"
#include "number_text.h"
#include "vectors.h"

enum { MAX_DENSE_BIN_COUNT = 64, MAX_QUERY_SIZE = 65536, MAX_CODE_COUNT = 1 << 24 };

typedef struct {
    PyObject_HEAD
    Kernel kernel;
    Arena configuration; /* Owns the groups, queries, label columns and their lookup tables. */
    bool is_unavailable; /* While a call runs without the GIL, and after a batch was only partly added. */
} KernelObject;

/* Construction */

static bool read_index(PyObject *tuple, Py_ssize_t position, size_t limit, size_t *index) {
    *index = PyLong_AsSize_t(PyTuple_GET_ITEM(tuple, position));
    return require(*index < limit, "an index is out of range");
}

static bool parse_categories(KernelObject *self, PyObject *codes, Query *query) {
    if (!require(query->column_index < self->kernel.label_column_count, "unknown label column")) return false;
    if (!require((size_t)PyTuple_GET_SIZE(codes) == query->size, "size is not the category count"))
        return false;
    size_t code_count = self->kernel.label_columns[query->column_index].code_count;
    query->bins_by_code = allocate_array(&self->configuration, code_count, sizeof(int32_t));
    if (query->bins_by_code == NULL) return false;
    for (size_t code = 0; code < code_count; code++) query->bins_by_code[code] = -1;
    for (size_t bin = 0, code; bin < query->size; bin++) {
        if (!read_index(codes, (Py_ssize_t)bin, code_count, &code)) return false;
        query->bins_by_code[code] = (int32_t)bin;
    }
    return true;
}

static bool parse_query(KernelObject *self, PyObject *definition, Group *group, Query *query) {
    const char *kind;
    Py_ssize_t column_index, size;
    PyObject *codes;
    if (!PyArg_Parse(definition, "(snndO!)", &kind, &column_index, &size, &query->clip_norm, &PyTuple_Type,
                     &codes) ||
        !require(1 <= size && size <= MAX_QUERY_SIZE, "size is out of range") ||
        !require(1e-100 < query->clip_norm && query->clip_norm < 1e100, "clip_norm is out of range")) {
        return false;
    }
    query->column_index = (size_t)column_index;
    query->size = (size_t)size;
    query->cell_offset = group->cell_size_bytes;
    query->result_offset = self->kernel.result_count;
    self->kernel.result_count += query->size + COUNTER_COUNT;
    if (strcmp(kind, "histogram") == 0) {
        bool is_dense = size <= MAX_DENSE_BIN_COUNT;
        query->kind = is_dense ? KIND_DENSE_HISTOGRAM : KIND_SPARSE_HISTOGRAM;
        group->cell_size_bytes +=
            round_up_to_8(is_dense ? query->size * sizeof(uint32_t) : sizeof(SparseBin *));
        return parse_categories(self, codes, query);
    }
    query->kind = strcmp(kind, "count") == 0 ? KIND_COUNT : KIND_SUM;
    group->cell_size_bytes += query->size * sizeof(double);
    return require(query->kind == KIND_COUNT || query->column_index < self->kernel.number_column_count,
                   "unknown number column");
}

/* Clear the group's bit in the mask of every code that the condition does not list. */
static bool parse_condition(KernelObject *self, PyObject *condition, size_t group_index) {
    Py_ssize_t column_index;
    PyObject *codes;
    if (!PyArg_Parse(condition, "(nO!)", &column_index, &PyTuple_Type, &codes) ||
        !require((size_t)column_index < self->kernel.label_column_count, "unknown label column")) {
        return false;
    }
    LabelColumn *column = &self->kernel.label_columns[column_index];
    if (column->masks_by_code == NULL) {
        column->masks_by_code = allocate_array(&self->configuration, column->code_count, sizeof(GroupMask));
        if (column->masks_by_code == NULL) return false;
        memset(column->masks_by_code, 0xff, column->code_count * sizeof(GroupMask));
    }
    uint64_t bit = UINT64_C(1) << group_index % 64;
    for (size_t code = 0; code < column->code_count; code++)
        column->masks_by_code[code].words[group_index / 64] &= ~bit;
    for (Py_ssize_t position = 0; position < PyTuple_GET_SIZE(codes); position++) {
        size_t code;
        if (!read_index(codes, position, column->code_count, &code)) return false;
        column->masks_by_code[code].words[group_index / 64] |= bit;
    }
    return true;
}

static bool parse_group(KernelObject *self, PyObject *definition, size_t group_index) {
    PyObject *conditions, *queries;
    if (!PyArg_Parse(definition, "(O!O!)", &PyTuple_Type, &conditions, &PyTuple_Type, &queries)) return false;
    self->kernel.all_groups.words[group_index / 64] |= UINT64_C(1) << group_index % 64;
    for (Py_ssize_t index = 0; index < PyTuple_GET_SIZE(conditions); index++) {
        if (!parse_condition(self, PyTuple_GET_ITEM(conditions, index), group_index)) return false;
    }
    Group *group = &self->kernel.groups[group_index];
    group->cell_size_bytes = sizeof(CellHeader);
    group->query_count = (size_t)PyTuple_GET_SIZE(queries);
    if (!require(group->query_count > 0, "a group has no query")) return false;
    if ((group->queries = allocate_array(&self->configuration, group->query_count, sizeof(Query))) == NULL)
        return false;
    for (size_t index = 0; index < group->query_count; index++) {
        if (!parse_query(self, PyTuple_GET_ITEM(queries, index), group, &group->queries[index])) return false;
    }
    return true;
}

static size_t choose_block_row_count(const Kernel *kernel) {
    size_t row_size_bytes = 1;
    for (size_t index = 0; index < kernel->group_count; index++)
        row_size_bytes += kernel->groups[index].cell_size_bytes;
    size_t row_count = 1 + kernel->memory_limit_bytes / 16 / row_size_bytes;
    return row_count < BLOCK_ROW_COUNT ? row_count : BLOCK_ROW_COUNT;
}

static bool parse_arguments(KernelObject *self, PyObject *arguments) {
    Kernel *kernel = &self->kernel;
    PyObject *code_counts, *groups;
    Py_ssize_t number_column_count, start, end, memory_limit_bytes;
    if (!PyArg_ParseTuple(arguments, "O!nO!(nn)n", &PyTuple_Type, &code_counts, &number_column_count,
                          &PyTuple_Type, &groups, &start, &end, &memory_limit_bytes) ||
        !require(0 <= start && start < end && end <= INT64_C(1) << 32, "partition is out of range") ||
        !require(memory_limit_bytes > 0, "memory_limit_bytes is out of range") ||
        !require(PyTuple_GET_SIZE(groups) <= MAX_GROUP_COUNT, "too many groups")) {
        return false;
    }
    kernel->number_column_count = (size_t)number_column_count;
    kernel->partition = (Partition){(uint64_t)start, (uint64_t)end};
    kernel->retained_end = (uint64_t)end;
    kernel->memory_limit_bytes = (size_t)memory_limit_bytes;
    kernel->hash_key = hash_key;
    kernel->label_column_count = (size_t)PyTuple_GET_SIZE(code_counts);
    kernel->label_columns =
        allocate_array(&self->configuration, kernel->label_column_count, sizeof(LabelColumn));
    kernel->groups = allocate_array(&self->configuration, (size_t)PyTuple_GET_SIZE(groups), sizeof(Group));
    if (kernel->label_columns == NULL || kernel->groups == NULL) return false;
    kernel->group_count = (size_t)PyTuple_GET_SIZE(groups);
    for (size_t index = 0; index < kernel->label_column_count; index++) {
        size_t *code_count = &kernel->label_columns[index].code_count;
        if (!read_index(code_counts, (Py_ssize_t)index, MAX_CODE_COUNT, code_count)) return false;
    }
    for (size_t index = 0; index < kernel->group_count; index++) {
        if (!parse_group(self, PyTuple_GET_ITEM(groups, index), index)) return false;
    }
    kernel->block_row_count = choose_block_row_count(kernel);
    size_t unit_size_bytes = sizeof(Unit) + kernel->group_count * sizeof(char *);
    if ((kernel->evicted_unit = arena_allocate(&self->configuration, unit_size_bytes)) != NULL &&
        key_table_initialize(&kernel->units, unit_size_bytes) &&
        key_table_initialize(&kernel->sparse_bins, round_up_to_8(sizeof(SparseBin)))) {
        return true;
    }
    PyErr_NoMemory();
    return false;
}

static PyObject *create_kernel(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *self = type->tp_alloc(type, 0);
    if (self != NULL && !parse_arguments((KernelObject *)self, arguments)) Py_CLEAR(self);
    return self;
}

static void destroy_kernel(PyObject *object) {
    KernelObject *self = (KernelObject *)object;
    arena_free(&self->kernel.cells);
    key_table_free(&self->kernel.units);
    key_table_free(&self->kernel.sparse_bins);
    arena_free(&self->configuration);
    Py_TYPE(object)->tp_free(object);
}

/* add_batch */

static PyObject *add_batch(PyObject *object, PyObject *arguments) {
    KernelObject *self = (KernelObject *)object;
    Views views = {0};
    Batch batch;
    bool is_added = false;
    if (parse_batch(&self->kernel, arguments, &views, &batch) &&
        require(!self->is_unavailable, "the kernel is in use, or an earlier batch failed")) {
        self->is_unavailable = true;
        bool is_valid;
        Py_BEGIN_ALLOW_THREADS
        is_valid = is_valid_batch(&self->kernel, &batch);
        is_added = is_valid && kernel_add_batch(&self->kernel, &batch);
        Py_END_ALLOW_THREADS
        self->is_unavailable = is_valid && !is_added;
        if (require(is_valid, "an offset, a row status or a label is out of range") && !is_added)
            PyErr_NoMemory();
    }
    release_views(&views);
    return is_added ? Py_NewRef(Py_None) : NULL;
}

/* clip_and_sum */

static PyObject *clip_and_sum(PyObject *object, PyObject *Py_UNUSED(argument)) {
    KernelObject *self = (KernelObject *)object;
    if (!require(!self->is_unavailable, "the kernel is in use, or an earlier batch failed")) return NULL;
    size_t size_bytes = self->kernel.result_count * sizeof(int64_t);
    int64_t *results = calloc(1, size_bytes);
    bool has_memory = results != NULL;
    self->is_unavailable = true;
    Py_BEGIN_ALLOW_THREADS
    has_memory = has_memory && kernel_clip_and_sum(&self->kernel, results);
    Py_END_ALLOW_THREADS
    self->is_unavailable = false;
    PyObject *bytes =
        has_memory ? PyBytes_FromStringAndSize((char *)results, (Py_ssize_t)size_bytes) : PyErr_NoMemory();
    free(results);
    return bytes;
}

static PyObject *count_ambiguous_units(PyObject *object, PyObject *Py_UNUSED(argument)) {
    return PyLong_FromSize_t(((KernelObject *)object)->kernel.ambiguous_unit_count);
}

static PyObject *get_usage(PyObject *object, PyObject *Py_UNUSED(argument)) {
    const Kernel *kernel = &((KernelObject *)object)->kernel;
    return Py_BuildValue("nn", (Py_ssize_t)kernel->retained_end, (Py_ssize_t)kernel_get_size_bytes(kernel));
}

static PyMethodDef kernel_methods[] = {
    {"get_usage", get_usage, METH_NOARGS, NULL},
    {"count_ambiguous_units", count_ambiguous_units, METH_NOARGS, NULL},
    {"add_batch", add_batch, METH_VARARGS, NULL},
    {"clip_and_sum", clip_and_sum, METH_NOARGS, NULL},
    {0},
};

static PyTypeObject kernel_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "egressgate.releaser._kernel.Kernel",
    .tp_basicsize = sizeof(KernelObject),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = create_kernel,
    .tp_dealloc = destroy_kernel,
    .tp_methods = kernel_methods,
};

static PyMethodDef module_functions[] = {
    {"add_vector", add_vector, METH_VARARGS, NULL},
    {"add_clipped_vector", add_clipped_vector, METH_VARARGS, NULL},
    {"add_clipped_units", add_clipped_units, METH_VARARGS, NULL},
    {"compute_unit_norm", compute_unit_norm, METH_VARARGS, NULL},
    {"add_unit_columns", add_unit_columns, METH_VARARGS, NULL},
    {"enforce_clip_bound", enforce_clip_bound, METH_VARARGS, NULL},
    {"advise_huge_pages", advise_huge_pages, METH_VARARGS, NULL},
    {"has_sha_extensions", has_sha_extensions, METH_NOARGS, NULL},
    {"update_sha256", update_sha256, METH_VARARGS, NULL},
    {"add_totals", add_totals, METH_VARARGS, NULL},
    {"hash_vector", hash_vector, METH_VARARGS, NULL},
    {"find_lower_levels", find_lower_levels, METH_VARARGS, NULL},
    {"decode_dictionary_indexes", decode_dictionary_indexes, METH_VARARGS, NULL},
    {"index_compressed_blocks", index_compressed_blocks, METH_VARARGS, NULL},
    {"build_hash_set", build_hash_set, METH_VARARGS, NULL},
    {"mark_absent_rows", mark_absent_rows, METH_VARARGS, NULL},
    {"hash_rows", hash_rows, METH_VARARGS, NULL},
    {"parse_numbers", parse_numbers, METH_VARARGS, NULL},
    {"is_plain_json", is_plain_json, METH_O, NULL},
    {"pack_vectors", (PyCFunction)(void (*)(void))pack_vectors, METH_FASTCALL, NULL},
    {"read_files", read_files, METH_VARARGS, NULL},
    {"count_byte", count_byte, METH_VARARGS, NULL},
    {"read_units", read_units, METH_VARARGS, NULL},
    {"find_irregular_row", scan_rows, METH_VARARGS, NULL},
    {"split_delimited_rows", split_delimited_rows, METH_VARARGS, NULL},
    {"split_json_lines", split_json_lines, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_kernel",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__kernel(void) {
    PyObject *module = PyModule_Create(&module_definition);
    if (module != NULL && PyModule_AddType(module, &kernel_type) < 0) Py_CLEAR(module);
    if (module != NULL && PyModule_AddType(module, &duplicate_filter_type) < 0) Py_CLEAR(module);
    return module;
}
