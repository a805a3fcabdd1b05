# PRESET is a preset of CMakePresets.json: release, asan or tsan.
PRESET ?= release
BUILD_DIRECTORY := build$(if $(filter release,$(PRESET)),,-$(PRESET))
CORE_COUNT := $(shell nproc)
# A system test's hosts mostly wait, so one core suffices. With a browser and a real encoder it needs two.
SYSTEM_TEST_JOBS ?= $(CORE_COUNT)
BROWSER_TEST_JOBS ?= $(shell echo $$(( ($(CORE_COUNT) + 1) / 2 )))
# The unit tests' hosts write and sync thousands of files, which takes half of their time on a disk.
UNIT_TEST_TMPDIR ?= /dev/shm
PYTHON := /usr/bin/python3
PYTEST := PLAYHEAD_BIN_DIR="$(CURDIR)/$(BUILD_DIRECTORY)/bin" $(PYTHON) -m pytest

.PHONY: build demo test unit-test system-test real-swarm lint format package bundle clean

build: $(if $(filter tsan,$(PRESET)),build-tsan/ffmpeg)
	scripts/install-packages build
	cmake --preset $(PRESET)
	cmake --build $(BUILD_DIRECTORY) --target programs

build-tsan/ffmpeg:
	scripts/install-packages build tsan
	scripts/build-tsan-ffmpeg $@

demo: build
	scripts/install-packages demo
	$(PYTHON) scripts/demo.py --bin-dir $(BUILD_DIRECTORY)/bin $${FILM:+"$$FILM"}

test: unit-test system-test

unit-test: build
	scripts/install-packages demo test
	cmake --build $(BUILD_DIRECTORY)
	TMPDIR=$(UNIT_TEST_TMPDIR) ctest --test-dir $(BUILD_DIRECTORY) --parallel $(CORE_COUNT) --output-on-failure --no-tests=error
	npm --prefix web test

system-test: build
	scripts/install-packages demo test real-swarm
	$(PYTEST) tests/system --ignore tests/system/browser --numprocesses $(SYSTEM_TEST_JOBS)
	$(PYTEST) tests/system/browser --numprocesses $(BROWSER_TEST_JOBS)

# ARGS holds options of the benchmark; see docs/real-swarm.md.
real-swarm: build
	scripts/install-packages demo real-swarm
	PLAYHEAD_BIN_DIR="$(CURDIR)/$(BUILD_DIRECTORY)/bin" PYTHONPATH=bench:tests/system \
		$(PYTHON) -m real_swarm $(BUILD_DIRECTORY)/real-swarm $(ARGS)

lint:
	scripts/install-packages build test lint
	cmake --preset release
	cmake --build build --target web
	scripts/lint

format:
	scripts/install-packages lint
	git ls-files -z '*.cpp' '*.hpp' | xargs -0 clang-format-22 -i
	$(PYTHON) -m black --quiet .
	npm --prefix web ci --ignore-scripts
	npm --prefix web run format

package: build
	scripts/install-packages package
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B dist

bundle: build
	scripts/install-packages demo package
	scripts/make-bundle $(BUILD_DIRECTORY) dist/bundle

clean:
	rm -rf build build-* dist
