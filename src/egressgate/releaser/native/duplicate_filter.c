/* Finds repeated rows within a memory limit.
 *
 * The keys are divided by their upper bits among hash tables that grow separately. At the limit, the last table is
 * freed and left to a later pass. A key's table does not depend on its unit, so the rows of one unit can exceed
 * the limit no more than those of many. Between passes, only one bit for each row remains.
 */
#include "duplicate_filter.h"

#include "byte_vector.h"
#include "row_keys.h"

/* Tables of one huge page each hold the keys of 2.3 million rows. */
enum { TABLE_COUNT = 48, MIN_SLOT_COUNT = 1 << 8, HUGE_PAGE_SLOT_COUNT = 1 << 17, PREFETCH_DISTANCE = 16 };

/* Linear probing; at most 3/4 of the slots are occupied. */
typedef struct {
    Hash128 *slots;
    size_t slot_count, key_count;
    int64_t conflict_count; /* Its content keys, minus its identity keys. */
} Table;

typedef struct {
    PyObject_HEAD
    Table tables[TABLE_COUNT];
    size_t start_index, end_index; /* Of the tables that this pass fills. Earlier passes finished those before. */
    size_t size_bytes, memory_limit_bytes;
    size_t row_count; /* In this pass so far. */
    ByteVector duplicate_bits;
    int64_t duplicate_count, conflict_count;
    bool is_unavailable; /* While a call runs without the GIL, and after an allocation has failed. */
} DuplicateFilter;

static size_t get_first_slot(const Table *table, Hash128 key) {
    return (size_t)((key.high & UINT32_MAX) * table->slot_count >> 32);
}

/* Return the slot that holds or would hold `key`. */
static Hash128 *find_slot(const Table *table, Hash128 key) {
    Hash128 *slot = table->slots + get_first_slot(table, key);
    while (slot->low != 0 && (slot->low != key.low || slot->high != key.high)) {
        if (++slot == table->slots + table->slot_count) slot = table->slots;
    }
    return slot;
}

static void free_table(DuplicateFilter *filter, Table *table) {
    unmap_zeroed(table->slots, table->slot_count * sizeof(Hash128));
    filter->size_bytes -= table->slot_count * sizeof(Hash128);
    *table = (Table){0};
}

/* Small steps up to a huge page would take five times as long, in moved keys and in page faults. */
static size_t choose_next_slot_count(const DuplicateFilter *filter, size_t slot_count) {
    if (slot_count == 0) return MIN_SLOT_COUNT;
    bool is_within_limit = 8 * slot_count * sizeof(Hash128) * TABLE_COUNT < filter->memory_limit_bytes;
    return slot_count < HUGE_PAGE_SLOT_COUNT && is_within_limit ? 8 * slot_count : slot_count / 2 * 3;
}

static bool grow_table(DuplicateFilter *filter, Table *table) {
    Table larger = *table;
    larger.slot_count = choose_next_slot_count(filter, table->slot_count);
    if ((larger.slots = map_zeroed(larger.slot_count * sizeof(Hash128))) == NULL) return false;
    filter->size_bytes += larger.slot_count * sizeof(Hash128);
    for (size_t index = 0; index < table->slot_count; index++) {
        if (table->slots[index].low != 0) *find_slot(&larger, table->slots[index]) = table->slots[index];
    }
    free_table(filter, table);
    *table = larger;
    return true;
}

/* Return NULL if the key belongs to another pass. */
static Table *find_table(DuplicateFilter *filter, Hash128 key) {
    size_t index = (size_t)((key.high >> 32) * TABLE_COUNT >> 32);
    return filter->start_index <= index && index < filter->end_index ? &filter->tables[index] : NULL;
}

/* Return whether this pass has seen `key` before. A new key adds `conflict_increment` to its table's count. */
static bool insert_key(DuplicateFilter *filter, Hash128 key, int conflict_increment) {
    Table *table = find_table(filter, key);
    if (table == NULL) return false;
    if (table->key_count >= table->slot_count / 4 * 3 && !grow_table(filter, table)) {
        filter->duplicate_bits.has_failed = true;
        return false;
    }
    Hash128 *slot = find_slot(table, key);
    if (slot->low != 0) return true;
    *slot = key;
    table->key_count++;
    table->conflict_count += conflict_increment;
    return false;
}

static inline __attribute__((always_inline)) void prefetch_slot(DuplicateFilter *filter, Hash128 key) {
    const Table *table = find_table(filter, key);
    if (table == NULL || table->slots == NULL) return;
    uintptr_t address = (uintptr_t)(table->slots + get_first_slot(table, key));
    __builtin_prefetch((void *)address);
    __builtin_prefetch((void *)(address + 4 * sizeof(Hash128))); /* Most searches reach the next cache line. */
}

/* A table that grows has its old and its new slots at once. */
static void enforce_limit(DuplicateFilter *filter) {
    if (filter->start_index == TABLE_COUNT) return;
    size_t growth_bytes = filter->tables[filter->start_index].slot_count / 2 * 3 * sizeof(Hash128);
    while (filter->size_bytes + growth_bytes + filter->duplicate_bits.size_bytes > filter->memory_limit_bytes &&
           filter->end_index - filter->start_index > 1) {
        free_table(filter, &filter->tables[--filter->end_index]);
    }
}

/* Return false if there is no memory. */
static bool mark_rows(DuplicateFilter *filter, const RowKeys *keys, size_t row_count, uint8_t *statuses,
                      uint8_t duplicate_status) {
    ByteVector *bits = &filter->duplicate_bits;
    for (size_t row = 0; row < row_count; row++, filter->row_count++) {
        if (filter->row_count / 8 == bits->size_bytes) append_bytes(bits, "", 1);
        if (bits->has_failed) return false;
        if (row + PREFETCH_DISTANCE < row_count) {
            prefetch_slot(filter, keys[row + PREFETCH_DISTANCE].identity);
            prefetch_slot(filter, keys[row + PREFETCH_DISTANCE].content);
        }
        if (statuses[row] != ROW_USED || keys[row].content.low == 0) continue;
        uint8_t *byte = (uint8_t *)bits->data + filter->row_count / 8, bit = (uint8_t)(1 << filter->row_count % 8);
        insert_key(filter, keys[row].identity, -1);
        if (insert_key(filter, keys[row].content, 1) && !(*byte & bit)) *byte |= bit, filter->duplicate_count++;
        if (*byte & bit) statuses[row] = duplicate_status;
        enforce_limit(filter);
    }
    return !bits->has_failed;
}

static bool require_available(const DuplicateFilter *filter) {
    return require(!filter->is_unavailable, "the filter is in use, or an earlier batch failed");
}

static PyObject *mark_duplicates(PyObject *object, PyObject *arguments) {
    DuplicateFilter *filter = (DuplicateFilter *)object;
    const RowKeys *keys;
    const char *statuses;
    Py_ssize_t key_size_bytes, row_count;
    uint8_t duplicate_status;
    PyObject *result;
    if (!PyArg_ParseTuple(arguments, "y#y#b", &keys, &key_size_bytes, &statuses, &row_count, &duplicate_status) ||
        !require((size_t)key_size_bytes == (size_t)row_count * sizeof(RowKeys), "row_keys has the wrong length") ||
        !require_available(filter) || (result = PyBytes_FromStringAndSize(NULL, row_count)) == NULL) {
        return NULL;
    }
    uint8_t *marks = memcpy(PyBytes_AS_STRING(result), statuses, (size_t)row_count);
    bool has_memory;
    filter->is_unavailable = true;
    Py_BEGIN_ALLOW_THREADS
    has_memory = mark_rows(filter, keys, (size_t)row_count, marks, duplicate_status);
    Py_END_ALLOW_THREADS
    filter->is_unavailable = !has_memory;
    if (has_memory) return result;
    Py_DECREF(result);
    return PyErr_NoMemory();
}

static PyObject *finish_pass(PyObject *object, PyObject *Py_UNUSED(argument)) {
    DuplicateFilter *filter = (DuplicateFilter *)object;
    if (!require_available(filter)) return NULL;
    for (; filter->start_index < filter->end_index; filter->start_index++) {
        filter->conflict_count += filter->tables[filter->start_index].conflict_count;
        free_table(filter, &filter->tables[filter->start_index]);
    }
    filter->end_index = TABLE_COUNT, filter->row_count = 0;
    Py_RETURN_NONE;
}

static PyObject *get_size_bytes(PyObject *object, PyObject *Py_UNUSED(argument)) {
    return PyLong_FromSize_t(((DuplicateFilter *)object)->size_bytes);
}

static PyObject *get_counts(PyObject *object, PyObject *Py_UNUSED(argument)) {
    const DuplicateFilter *filter = (DuplicateFilter *)object;
    return Py_BuildValue("LL", (long long)filter->duplicate_count, (long long)filter->conflict_count);
}

static PyObject *has_deferred_keys(PyObject *object, PyObject *Py_UNUSED(argument)) {
    return PyBool_FromLong(((DuplicateFilter *)object)->end_index < TABLE_COUNT);
}

static PyObject *is_complete(PyObject *object, PyObject *Py_UNUSED(argument)) {
    return PyBool_FromLong(((DuplicateFilter *)object)->start_index == TABLE_COUNT);
}

static PyObject *create_filter(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    Py_ssize_t memory_limit_bytes;
    DuplicateFilter *filter;
    if (!PyArg_ParseTuple(arguments, "n", &memory_limit_bytes) ||
        !require(memory_limit_bytes > 0, "memory_limit_bytes is out of range") ||
        (filter = (DuplicateFilter *)type->tp_alloc(type, 0)) == NULL) {
        return NULL;
    }
    filter->end_index = TABLE_COUNT, filter->memory_limit_bytes = (size_t)memory_limit_bytes;
    return (PyObject *)filter;
}

static void destroy_filter(PyObject *object) {
    DuplicateFilter *filter = (DuplicateFilter *)object;
    for (size_t index = 0; index < TABLE_COUNT; index++) free_table(filter, &filter->tables[index]);
    free(filter->duplicate_bits.data);
    Py_TYPE(object)->tp_free(object);
}

static PyMethodDef filter_methods[] = {
    {"mark_duplicates", mark_duplicates, METH_VARARGS, NULL},
    {"finish_pass", finish_pass, METH_NOARGS, NULL},
    {"get_size_bytes", get_size_bytes, METH_NOARGS, NULL},
    {"get_counts", get_counts, METH_NOARGS, NULL},
    {"has_deferred_keys", has_deferred_keys, METH_NOARGS, NULL},
    {"is_complete", is_complete, METH_NOARGS, NULL},
    {0},
};

PyTypeObject duplicate_filter_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "egressgate.releaser._kernel.DuplicateFilter",
    .tp_basicsize = sizeof(DuplicateFilter),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = create_filter,
    .tp_dealloc = destroy_filter,
    .tp_methods = filter_methods,
};
