# `import tierkv` failed with a protobuf that the package allows

**Found by** a model-run test of a utility's billing.

**How it showed.** With protobuf 6.31.1, `VersionError: gencode 6.33.5 runtime 6.31.1`.

**Cause.** CI generated the messages with its newest tools, and tested only those.

**Fix.** `.ci/python` also installs Python 3.10 with the lowest versions of pyproject.toml, generates the messages with their protoc, and runs two test files there.

**Rejected.** Raising the minimum: the next update of the tools would repeat the bug.

**Cost.** About 15 s of CI.

**Test.** The second pytest run of `.ci/python`.
