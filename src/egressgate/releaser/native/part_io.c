#include "part_io.h"

#include <fcntl.h>
#include <math.h>
#include <sys/stat.h>
#include <unistd.h>

enum { MAX_VECTOR_LENGTH = 1 << 20 }; /* As in part_format.py. */

enum { MAX_PLAIN_DEPTH = 8 }; /* It ends the search in a container that holds itself. */

static bool is_plain_value(PyObject *value, int depth) {
    if (PyFloat_CheckExact(value)) return isfinite(PyFloat_AS_DOUBLE(value));
    if (PyUnicode_CheckExact(value) || PyLong_CheckExact(value) || PyBool_Check(value) || value == Py_None)
        return true;
    if (depth == MAX_PLAIN_DEPTH) return false;
    if (PyList_CheckExact(value) || PyTuple_CheckExact(value)) {
        for (Py_ssize_t index = 0; index < PySequence_Fast_GET_SIZE(value); index++) {
            PyObject *item = PySequence_Fast_GET_ITEM(value, index);
            if (!PyFloat_CheckExact(item) && !is_plain_value(item, depth + 1)) return false;
        }
        return true;
    }
    if (!PyDict_CheckExact(value)) return false;
    PyObject *item;
    for (Py_ssize_t position = 0; PyDict_Next(value, &position, NULL, &item);) {
        if (!is_plain_value(item, depth + 1)) return false;
    }
    return true;
}

PyObject *is_plain_json(PyObject *Py_UNUSED(module), PyObject *value) {
    return PyBool_FromLong(is_plain_value(value, 0));
}

static bool is_packable_vector(PyObject *cell, Py_ssize_t min_length) {
    if (!PY_LITTLE_ENDIAN || !PyList_CheckExact(cell)) return false;
    Py_ssize_t length = PyList_GET_SIZE(cell);
    if (length < min_length || length >= MAX_VECTOR_LENGTH) return false;
    for (Py_ssize_t index = 0; index < length; index++) {
        PyObject *item = PyList_GET_ITEM(cell, index);
        if (!PyFloat_CheckExact(item) || !isfinite(PyFloat_AS_DOUBLE(item))) return false;
    }
    return true;
}

/* Append `vector` to `body`, and return the text of its reference. No Python code runs. */
static PyObject *append_vector(PyObject *vector, PyObject *body) {
    Py_ssize_t start = PyByteArray_GET_SIZE(body) / 8, length = PyList_GET_SIZE(vector);
    if (PyByteArray_Resize(body, 8 * (start + length)) < 0) return NULL;
    UnalignedFloat64 *values = (UnalignedFloat64 *)PyByteArray_AS_STRING(body) + start;
    for (Py_ssize_t index = 0; index < length; index++)
        values[index] = PyFloat_AS_DOUBLE(PyList_GET_ITEM(vector, index));
    char text[32], *end = text + sizeof text, *next = end;
    *--next = ']';
    for (uint64_t number = (uint64_t)start * MAX_VECTOR_LENGTH + (uint64_t)length; number > 0; number /= 10)
        *--next = (char)('0' + number % 10);
    *--next = '\t';
    *--next = '[';
    return PyBytes_FromStringAndSize(next, end - next);
}

static bool replace_vector(PyObject *row, PyObject *key, PyObject *vector, PyObject *body, PyObject *wrapper) {
    Py_INCREF(key);
    PyObject *text = append_vector(vector, body);
    PyObject *cell = text == NULL ? NULL : PyObject_CallOneArg(wrapper, text);
    bool is_replaced = cell != NULL && PyDict_SetItem(row, key, cell) == 0;
    Py_DECREF(key);
    Py_XDECREF(text);
    Py_XDECREF(cell);
    return is_replaced;
}

PyObject *pack_vectors(PyObject *Py_UNUSED(module), PyObject *const *arguments, Py_ssize_t argument_count) {
    bool is_valid = argument_count == 4 && PyDict_CheckExact(arguments[0]) && PyByteArray_Check(arguments[1]);
    if (!require(is_valid, "the row or the body has the wrong type")) return NULL;
    Py_ssize_t min_length = PyLong_AsSsize_t(arguments[2]);
    if (min_length == -1 && PyErr_Occurred()) return NULL;
    PyObject *row = arguments[0], *copy = NULL, *key, *cell;
    for (Py_ssize_t position = 0; copy == NULL && PyDict_Next(row, &position, NULL, &cell);) {
        if (is_packable_vector(cell, min_length) && (copy = PyDict_Copy(row)) == NULL) return NULL;
    }
    if (copy == NULL) return Py_NewRef(row);
    for (Py_ssize_t position = 0; PyDict_Next(copy, &position, &key, &cell);) {
        if (is_packable_vector(cell, min_length) && !replace_vector(copy, key, cell, arguments[1], arguments[3])) {
            Py_DECREF(copy);
            return NULL;
        }
    }
    return copy;
}

#ifdef __APPLE__
#define st_mtim st_mtimespec
#define st_ctim st_ctimespec
#else
#include <sys/sysmacros.h>
#endif

static long long count_nanoseconds(struct timespec time) {
    return (long long)((uint64_t)time.tv_sec * 1000000000 + (uint64_t)time.tv_nsec);
}

/* Return whether one read gave the whole file, and it then had `expected_version` (see local_store.py). */
static bool read_file(const char *path, const char *expected_version, char *output, size_t size_bytes) {
    int descriptor = open(path, O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return false;
    struct stat status;
    bool is_read = read(descriptor, output, size_bytes) == (ssize_t)size_bytes && fstat(descriptor, &status) == 0;
    close(descriptor);
    if (!is_read || (size_t)status.st_size != size_bytes) return false;
    char version[72];
    unsigned long long inode = major(status.st_dev) ? status.st_ino : 0;
    snprintf(version, sizeof version, "%lld/%llu %lld", count_nanoseconds(status.st_mtim), inode,
             count_nanoseconds(status.st_ctim));
    return strcmp(version, expected_version) == 0;
}

/* `paths` has the path and then the version of each file, all separated by NUL. */
PyObject *read_files(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *paths;
    const UnalignedInt64 *sizes;
    Py_ssize_t sizes_size_bytes;
    Py_buffer output;
    if (!PyArg_ParseTuple(arguments, "Sy#w*", &paths, &sizes, &sizes_size_bytes, &output)) return NULL;
    const char *path = PyBytes_AS_STRING(paths), *paths_end = path + PyBytes_GET_SIZE(paths);
    size_t offset = 0;
    bool is_read = true;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t index = 0; is_read && index < sizes_size_bytes / 8; index++) {
        size_t size_bytes = (size_t)sizes[index];
        const char *version = path < paths_end ? path + strlen(path) + 1 : paths_end;
        is_read = version < paths_end && size_bytes <= (size_t)output.len - offset &&
                  read_file(path, version, (char *)output.buf + offset, size_bytes);
        if (is_read) path = version + strlen(version) + 1, offset += size_bytes;
    }
    Py_END_ALLOW_THREADS
    is_read = is_read && offset == (size_t)output.len;
    PyBuffer_Release(&output);
    return PyBool_FromLong(is_read);
}
