version: "2"

run:
  timeout: 15m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - forbidigo
    - intrange
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: the simulator runs this package, so it must take time from sched.Scheduler
        - pattern: ^context\.With(Timeout|Deadline)$
          msg: the simulator runs this package, so deadlines are time.Time arguments
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      # The clock ban covers the packages that contain no operating system adapter.
      - linters: [forbidigo]
        path-except: ^internal/(admission|backup|blockcache|bootstrap|checkpoint|cold|consensus|control|degradation|deletion|directory|diskbudget|discovery|divergence|engine|expiry|explain|gc|keyspace|leaderbalance|manifest|node|pagecache|ownership|peer|placement|quorumclock|rangestate|retention|recovery|recoverypoint|replica|responsebudget|retirement|router|settings|statesync|system|table|telemetry|tiering|verify|wal)/
      - linters: [forbidigo]
        path: _test\.go$

formatters:
  enable:
    - gofmt
