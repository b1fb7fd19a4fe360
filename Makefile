PYTHON ?= python3
BIN := .venv/bin
# Containers often set this. Each of the many processes that the tests and the demo start would then compile the source.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: setup demo kernels test test-rest test-slow test-system durations lint

setup: .venv/.installed

# pip would compile the packages to bytecode on one core. compileall uses all, and like pip it may pass over a file.
.venv/.installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --no-compile --constraint constraints.txt --editable '.[dev]'
	-$(BIN)/python -m compileall -qq -j 0 .venv/lib src
	touch $@

demo: setup
	$(BIN)/beamloop demo

kernels: setup
	$(BIN)/python -m tests.compile_kernels

# docs/contributing.md explains the tiers.
test: kernels
	$(BIN)/python -m tests.tiers quick

test-rest: kernels
	$(BIN)/python -m tests.tiers slow system

test-slow test-system: test-%: kernels
	$(BIN)/python -m tests.tiers $*

durations: setup
	$(BIN)/python -m tests.tiers.durations

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
