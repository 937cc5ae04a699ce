"""Imports for short-lived processes, whose time is mostly start-up (journal/command-times.md)."""

import gc
import importlib
from collections.abc import Callable, Collection, Sequence
from types import ModuleType


def import_frozen_module(name: str) -> ModuleType:
    """Import `name`, and exclude every object that exists by then from garbage collection.

    Imports create almost no garbage, so scanning their objects, now, later or at exit, only costs time.
    """
    gc.disable()
    try:
        return importlib.import_module(name)
    finally:
        gc.freeze()
        gc.enable()


def create_lazy_getattr(
    package: str, public_names: Collection[str], modules: Sequence[str]
) -> Callable[[str], object]:
    """Return a `__getattr__` for `package` that imports `modules`, in order, until one has the name."""

    def load_public_name(name: str) -> object:
        for module_name in modules if name in public_names else ():
            if hasattr(module := importlib.import_module(f"{package}.{module_name}"), name):
                return getattr(module, name)
        raise AttributeError(f"module {package!r} has no attribute {name!r}")

    return load_public_name
