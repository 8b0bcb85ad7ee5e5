GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/golangci-lint-$(GOLANGCI_LINT_VERSION)

# Arguments of `make bench`; docs/benchmark.md describes them. An empty value keeps the layout's default.
LAYOUT ?= dense
RATE ?= 50000
DURATION ?= 120s
WARMUP ?=
METERS ?=
RANGES ?=
SEED ?=
SET ?=
PROFILE ?=
DATA_DIR ?= bin
BENCH_FLAGS ?=

.PHONY: build release fixture schema test test-large test-upgrade test-race test-race-nodes test-power-loss test-external simulate planted-bugs fuzz lint check demo bench bench-aged clean

build:
	CGO_ENABLED=0 go build -o bin/tierkv ./cmd/tierkv

PLATFORMS ?= linux/amd64 linux/arm64
RELEASE_DIRECTORY ?= bin/release
release:
	deploy/build-archives $(RELEASE_DIRECTORY) $(PLATFORMS)

# Stores a cluster of this tree as test/testdata/fixtures/NAME.zip. Every later release must open it.
fixture:
	go test ./test -count=1 -run '^TestWriteFixture$$' -fixture-name $(or $(NAME),$(error NAME is required, as in NAME=v0.1.0))

# Stores the fields of log entries and replicated state for the current cluster version, which must be unreleased.
schema:
	go test ./internal/replication/rangestate -count=1 -run '^TestSchemaChanges' -write-schema

# A plain `go test` skips the long tests and runs fewer seeds.
# The process-level tests run in real time, so they do not share the machine with the simulations of the other packages.
UNIT_PACKAGES = $(filter-out %/tierkv/test,$(shell go list ./...))
test:
	LONG_TESTS=1 go test -timeout 30m $(UNIT_PACKAGES)
	LONG_TESTS=1 go test -timeout 30m ./test

# The variants of -full that CI runs. The last fills two 1 GiB disks.
test-large:
	go test -timeout 30m ./test -full -run 'TestLargeReadsStayWithinMemoryLimit|TestOtherReleaseIsRefused|TestBackupsAreConsistentUnderFaults|TestRetentionHoldsUnderFaults|TestRetiredFilesCountAgainstDiskLimit|TestWritesStopAtDiskLimitAndResume/(equal_disks|small_minority)/32KiB_values_in_16_ranges'

# Runs this tree beside the previous release, which is built from the repository's history.
PREVIOUS_COMMIT := 8ce85879
PREVIOUS_RELEASE := bin/previous-$(PREVIOUS_COMMIT)
UPGRADE_NODES ?= 3
test-upgrade: $(PREVIOUS_RELEASE)/previous_client
	go test -timeout 30m ./test -v -run '^TestRollingUpgrade' -previous-release $(CURDIR)/$(PREVIOUS_RELEASE) -upgrade-nodes $(UPGRADE_NODES)

$(PREVIOUS_RELEASE)/previous_client: test/testdata/previous_client/main.go
	git cat-file -e $(PREVIOUS_COMMIT) || git fetch --unshallow
	source_directory=$$(mktemp -d) && trap 'rm -rf "$$source_directory"' EXIT && \
		git archive $(PREVIOUS_COMMIT) | tar -x -C "$$source_directory" && cp -r $(<D) "$$source_directory/cmd" && \
		go build -C "$$source_directory" -trimpath -pgo=off -o $(CURDIR)/$(@D)/ ./cmd/tierkv ./cmd/previous_client

# The tests under test/ run the nodes as separate processes, which only test-race-nodes instruments.
# The tests that are built on internal/devtools/nodetest skip themselves. An instrumented package can take several GB, hence -p.
test-race:
	LONG_TESTS=1 go test -race -pgo=off -p 12 -timeout 45m $(UNIT_PACKAGES)

test-race-nodes:
	.ci/race-nodes

test-power-loss:
	.ci/power-loss

# The checks that install other programs.
test-external:
	.ci/install
	.ci/monitoring
	.ci/s3-contract
	.ci/stock-clients
	.ci/python

lint: $(GOLANGCI_LINT)
	go mod tidy -diff
	$(GOLANGCI_LINT) run

# Without SEED, the first seed is the hash of the committed code: each change gets new seeds, and a rerun gets the same ones.
SEED_COUNT ?= 4000
SIMULATE_TIME ?= 3m
simulate:
	go run ./cmd/tierkv-sim -seed $(or $(SEED),0x$(shell git rev-parse HEAD:internal | cut -c1-10)) -count $(SEED_COUNT) -duration $(SIMULATE_TIME)

planted-bugs:
	go test -tags planted -timeout 0 -v ./internal/devtools/sim -run TestSimulatorFindsPlantedBugs

# go test fuzzes one target at a time. By default, minimizing one large input could take all its time.
FUZZ_TIME ?= 10s
fuzz:
	@grep -rHoE --include='*_test.go' '^func Fuzz\w+' . | while IFS=': ' read -r file _ target; do \
		echo "$$target"; go test "$$(dirname "$$file")" -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 20x || exit 1; \
	done

check: lint test test-large test-race

demo: build
	bin/tierkv demo

bench: build
	@bin/tierkv bench layout $(LAYOUT) --rate $(RATE) --duration $(DURATION) \
		$(if $(WARMUP),--warmup $(WARMUP)) \
		$(if $(METERS),--meters $(METERS)) \
		$(if $(RANGES),--ranges $(RANGES)) \
		$(if $(SEED),--seed $(SEED)) \
		$(if $(PROFILE),--cpu-profile $(PROFILE)) \
		$(if $(DATA_DIR),--data-dir $(DATA_DIR)) \
		$(addprefix --set ,$(SET)) $(BENCH_FLAGS)

# The main job on an old cluster. The short collection intervals keep the bucket within 80 GB.
AGE ?= 600000000
bench-aged: RATE = 667000
bench-aged: override SET := gc_interval=1m gc_grace=10s recovery_points=1 $(SET)
bench-aged: override BENCH_FLAGS += --age $(AGE)
bench-aged: bench

clean:
	rm -rf bin

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv bin/golangci-lint $@
