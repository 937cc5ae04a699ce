PYTHON ?= python3
BIN := .venv/bin

.PHONY: install demo test lint

install: .venv/installed

# Without `compileall`, each command would compile its modules in a read-only tree or under PYTHONDONTWRITEBYTECODE.
.venv/installed: pyproject.toml requirements.lock $(shell find src -name '*.c' -o -name '*.h')
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --require-hashes --requirement requirements.lock
	$(BIN)/pip install --quiet --no-deps --no-build-isolation --editable .
	$(BIN)/python -m compileall -q src
	touch $@

demo: install
	$(BIN)/egressgate demo

TIMED_TESTS := tests/faults/test_stalls.py tests/faults/test_exclusion.py

test: install
	$(BIN)/pytest --numprocesses auto --maxprocesses 12 --dist loadfile $(addprefix --ignore=tests/,simulation faults open_bugs)
	$(BIN)/pytest --numprocesses auto --maxprocesses 20 --dist worksteal tests/simulation
	$(BIN)/pytest --numprocesses auto --maxprocesses 8 --dist worksteal tests/faults $(addprefix --ignore=,$(TIMED_TESTS))
	$(BIN)/pytest --numprocesses $$(( ($$(nproc) + 3) / 4 )) --maxprocesses 3 $(TIMED_TESTS)
	$(BIN)/pytest --numprocesses auto --maxprocesses 12 --dist worksteal tests/open_bugs

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
