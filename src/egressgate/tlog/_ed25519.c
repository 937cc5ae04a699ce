/* A loop over libsodium's crypto_sign_open without the GIL. A Python loop on a thread takes the GIL back after
 * each signature, and so stops the event loop more than verifying there would. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

enum { KEY_SIZE_BYTES = 32, SIGNATURE_SIZE_BYTES = 64 };

typedef int (*SignOpen)(unsigned char *message, unsigned long long *message_size_bytes,
                        const unsigned char *signed_message, unsigned long long signed_size_bytes,
                        const unsigned char *public_key);

static PyObject *check_signatures(PyObject *Py_UNUSED(module), PyObject *arguments) {
    unsigned long long address;
    PyObject *items;
    if (!PyArg_ParseTuple(arguments, "KO!", &address, &PyTuple_Type, &items)) return NULL;
    Py_ssize_t item_count = PyTuple_GET_SIZE(items), max_size_bytes = 0;
    for (Py_ssize_t index = 0; index < item_count; index++) {
        Py_ssize_t size_bytes = PyBytes_Size(PyTuple_GET_ITEM(items, index));
        if (size_bytes < 0) return NULL;
        max_size_bytes = Py_MAX(max_size_bytes, size_bytes);
    }
    unsigned char *message = PyMem_Malloc(max_size_bytes);
    if (message == NULL) return PyErr_NoMemory();
    PyObject *results = PyBytes_FromStringAndSize(NULL, item_count);
    if (results != NULL) {
        SignOpen sign_open = (SignOpen)(uintptr_t)address;
        /* The tuple and its items are immutable, and the caller keeps them alive. */
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t index = 0; index < item_count; index++) {
            PyObject *item = PyTuple_GET_ITEM(items, index);
            const unsigned char *key = (const unsigned char *)PyBytes_AS_STRING(item);
            Py_ssize_t signed_size_bytes = PyBytes_GET_SIZE(item) - KEY_SIZE_BYTES;
            PyBytes_AS_STRING(results)[index] =
                signed_size_bytes >= SIGNATURE_SIZE_BYTES &&
                sign_open(message, NULL, key + KEY_SIZE_BYTES, signed_size_bytes, key) == 0;
        }
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(message);
    return results;
}

static PyMethodDef module_functions[] = {
    {"check_signatures", check_signatures, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_ed25519",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__ed25519(void) { return PyModule_Create(&module_definition); }
