version: "2"

run:
  build-tags: [long, simulation, interop, knownissues]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [flowdedup]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errorlint
    - forbidigo
    - funlen
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - intrange
    - lll
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - predeclared
    - revive
    - testifylint
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    funlen:
      lines: 60
      statements: 50
    gocognit:
      min-complexity: 30
    lll:
      line-length: 120
    nolintlint:
      require-explanation: true
      require-specific: true
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^os\.(Open|Create|Read|Write|Mkdir|Remove|Rename|Stat|Exit).*$
          msg: server code uses host.Host, so that the simulation can run it
        - pattern: ^net\.(Dial.*|Listen|ListenConfig|ListenTCP)$
          msg: server code uses host.Host, so that the simulation can run it
    # Imports follow the data flow (docs/architecture.md#packages). Packages named *test serve only tests.
    depguard:
      rules:
        platform:
          files: ["**/internal/platform/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: &module [{pkg: flowdedup/, desc: see the import rules in .golangci.yml}]
          allow:
            - flowdedup/internal/platform
        otlp:
          files: ["**/internal/otlp/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
        shape:
          files: ["**/internal/shape/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
        cluster:
          files: ["**/internal/cluster/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/cluster
        state:
          files: ["**/internal/cluster/state/*.go", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/cluster/consensus$
            - flowdedup/internal/cluster/quota$
            - flowdedup/internal/cluster/transport$
        control:
          files: ["**/internal/cluster/control/*.go", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform/model$
            - flowdedup/internal/cluster/consensus$
            - flowdedup/internal/cluster/quota$
            - flowdedup/internal/cluster/state$
        raftstore:
          files: ["**/internal/cluster/raftstore/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/cluster/raftstore
            - flowdedup/internal/cluster/transport$
        stream:
          files: ["**/internal/stream/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
            - flowdedup/internal/cluster
            - flowdedup/internal/stream
        ingest:
          files: ["**/internal/ingest/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
            - flowdedup/internal/cluster
            - flowdedup/internal/stream
            - flowdedup/internal/ingest
        agent:
          files: ["**/internal/agent/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
            - flowdedup/internal/ingest
            - flowdedup/internal/agent
        assembly:
          files: ["**/internal/assembly/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
            - flowdedup/internal/cluster
            - flowdedup/internal/stream
            - flowdedup/internal/assembly
        archive:
          files: ["**/internal/archive/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/cluster
            - flowdedup/internal/stream
            - flowdedup/internal/assembly
        store:
          files: ["**/internal/store/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
            - flowdedup/internal/cluster
            - flowdedup/internal/stream
            - flowdedup/internal/assembly
            - flowdedup/internal/store
            - flowdedup/internal/shape
        query:
          files: ["**/internal/query/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/archive$
            - flowdedup/internal/ingest/usage$
            - flowdedup/internal/stream$
            - flowdedup/internal/platform
            - flowdedup/internal/otlp
            - flowdedup/internal/cluster
            - flowdedup/internal/assembly
            - flowdedup/internal/store
            - flowdedup/internal/shape
            - flowdedup/internal/query
        node:
          files: ["**/internal/node/*.go", "!$test"]
          list-mode: lax
          deny: [{pkg: flowdedup/internal/testkit, desc: the server does not import test code}]
        # The generator and the verifier share no logic with the server, even in their tests.
        verification:
          files: ["**/internal/testkit/{loadgen,verify}/**", "**/test/knownissues/{expectation,table}.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/platform/credential$
            - flowdedup/internal/testkit/loadgen
            - flowdedup/test/knownissues$
        black-box:
          files: ["**/internal/node/localcluster/*.go", "**/test/harness/*.go"]
          list-mode: lax
          deny: *module
          allow:
            - flowdedup/internal/node/localcluster$
            - flowdedup/internal/platform/credential$
            - flowdedup/internal/platform/model$
            - flowdedup/internal/query/api$
            - flowdedup/internal/testkit
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(agent|archive|assembly|cluster|ingest|node|query|store|stream)/
      - linters: [forbidigo]
        path: ^internal/(ingest/send|node/localcluster)/
      - linters: [forbidigo, funlen]
        path: _test\.go$
