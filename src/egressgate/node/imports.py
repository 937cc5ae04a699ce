"""Imports for short-lived processes, whose time is mostly start-up (journal/command-times.md)."""

import gc
import importlib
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
