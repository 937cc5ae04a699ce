/* Linear probing, with more than half of the slots empty. An occupied slot has its lowest bit set. */
#include "hash_set.h"

enum { PREFETCH_DISTANCE = 16 };

static size_t get_first_slot(int64_t hash, size_t slot_count) {
    return (size_t)(((uint64_t)hash >> 32) * slot_count >> 32);
}

/* Return the slot that holds or would hold hash number `index`. A full table gives an arbitrary slot. */
static size_t find_slot(const UnalignedInt64 *slots, size_t slot_count, const UnalignedInt64 *hashes,
                        size_t hash_count, size_t index) {
    if (index + PREFETCH_DISTANCE < hash_count)
        __builtin_prefetch(&slots[get_first_slot(hashes[index + PREFETCH_DISTANCE], slot_count)]);
    size_t slot = get_first_slot(hashes[index], slot_count);
    for (size_t step = 0; step < slot_count && slots[slot] != 0 && slots[slot] != (hashes[index] | 1); step++)
        slot = slot + 1 == slot_count ? 0 : slot + 1;
    return slot;
}

PyObject *build_hash_set(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const UnalignedInt64 *hashes;
    Py_ssize_t size_bytes;
    if (!PyArg_ParseTuple(arguments, "y#", &hashes, &size_bytes)) return NULL;
    size_t hash_count = (size_t)size_bytes / sizeof(int64_t), slot_count = 2 * hash_count + 1;
    if (!require(slot_count <= UINT32_MAX, "the hash count is out of range")) return NULL;
    PyObject *set = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)(slot_count * sizeof(int64_t)));
    if (set == NULL) return NULL;
    UnalignedInt64 *slots = (UnalignedInt64 *)PyBytes_AS_STRING(set);
    Py_BEGIN_ALLOW_THREADS
    memset(slots, 0, slot_count * sizeof(int64_t));
    for (size_t index = 0; index < hash_count; index++)
        slots[find_slot(slots, slot_count, hashes, hash_count, index)] = hashes[index] | 1;
    Py_END_ALLOW_THREADS
    return set;
}

PyObject *mark_absent_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const UnalignedInt64 *slots, *hashes;
    const uint8_t *statuses;
    Py_ssize_t set_size_bytes, hash_size_bytes, row_count;
    uint8_t absent_status;
    if (!PyArg_ParseTuple(arguments, "y#y#y#b", &slots, &set_size_bytes, &hashes, &hash_size_bytes, &statuses,
                          &row_count, &absent_status)) {
        return NULL;
    }
    size_t slot_count = (size_t)set_size_bytes / sizeof(int64_t);
    bool is_valid = slot_count > 0 && slot_count <= UINT32_MAX && hash_size_bytes / 8 == row_count;
    if (!require(is_valid, "the set or the hashes have the wrong length")) return NULL;
    PyObject *result = PyBytes_FromStringAndSize(NULL, row_count);
    if (result == NULL) return NULL;
    uint8_t *marks = (uint8_t *)PyBytes_AS_STRING(result);
    Py_BEGIN_ALLOW_THREADS
    for (size_t row = 0; row < (size_t)row_count; row++) {
        size_t slot = find_slot(slots, slot_count, hashes, (size_t)row_count, row);
        bool is_absent = statuses[row] == ROW_USED && slots[slot] != (hashes[row] | 1);
        marks[row] = is_absent ? absent_status : statuses[row];
    }
    Py_END_ALLOW_THREADS
    return result;
}
