PYTHON ?= python3
BIN := .venv/bin
# Tests on real processes run side by side only where each can have eight cores.
SIDE_BY_SIDE := $(shell echo $$(( $$(nproc) / 8 )))

.PHONY: setup demo test lint

setup: .venv/.installed

.venv/.installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@

demo: setup
	$(BIN)/beamloop demo

test: setup
	$(BIN)/python -m tests.compile_kernels
	$(BIN)/pytest -q -m 'not system' -n auto --maxprocesses 24 --dist worksteal
	$(BIN)/pytest -q -m system -n $(SIDE_BY_SIDE) --dist loadfile

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
