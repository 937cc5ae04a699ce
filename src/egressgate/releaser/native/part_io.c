#include "part_io.h"

#include <fcntl.h>
#include <math.h>
#include <sys/uio.h>
#include <unistd.h>

PyObject *pack_floats(PyObject *Py_UNUSED(module), PyObject *list) {
    if (!require(PyList_CheckExact(list), "the argument is not a list")) return NULL;
    if (!PY_LITTLE_ENDIAN) Py_RETURN_NONE;
    Py_ssize_t count = PyList_GET_SIZE(list);
    PyObject *result = PyBytes_FromStringAndSize(NULL, count * (Py_ssize_t)sizeof(double));
    if (result == NULL) return NULL;
    UnalignedFloat64 *values = (UnalignedFloat64 *)PyBytes_AS_STRING(result);
    for (Py_ssize_t index = 0; index < count; index++) {
        PyObject *item = PyList_GET_ITEM(list, index);
        if (!PyFloat_CheckExact(item) || !isfinite(PyFloat_AS_DOUBLE(item))) {
            Py_DECREF(result);
            Py_RETURN_NONE;
        }
        values[index] = PyFloat_AS_DOUBLE(item);
    }
    return result;
}

/* Return whether one read gave exactly `size_bytes`. It asks for one more, to detect a file that has grown. */
static bool read_file(const char *path, char *output, size_t size_bytes) {
    int descriptor = open(path, O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return false;
    char excess;
    ssize_t read_size_bytes = readv(descriptor, (struct iovec[]){{output, size_bytes}, {&excess, 1}}, 2);
    close(descriptor);
    return read_size_bytes >= 0 && (size_t)read_size_bytes == size_bytes;
}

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
        is_read = path < paths_end && size_bytes <= (size_t)output.len - offset &&
                  read_file(path, (char *)output.buf + offset, size_bytes);
        if (is_read) path += strlen(path) + 1, offset += size_bytes;
    }
    Py_END_ALLOW_THREADS
    is_read = is_read && offset == (size_t)output.len;
    PyBuffer_Release(&output);
    return PyBool_FromLong(is_read);
}
