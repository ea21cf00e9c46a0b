version: "2"

run:
  build-tags: [simulation, interop]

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
    # Imports follow the data flow. Each rule denies its packages the stages that come after them.
    depguard:
      rules:
        independent-of-server:
          files:
            - "**/internal/{api,loadgen,verify,localcluster}/**"
            - "**/test/harness/**"
          deny:
            - {pkg: flowdedup/internal/otlp, desc: &black-box black-box code shares no logic with the server}
            - {pkg: flowdedup/internal/summary, desc: *black-box}
            - {pkg: flowdedup/internal/fingerprint, desc: *black-box}
        below-consensus:
          files:
            - &libraries "**/internal/{model,codec,host,simhost,bufferpool,summary,otlp,fingerprint,epochlog,credential,security,transport}/**"
            - &clients "**/{internal/api,internal/loadgen,internal/verify,internal/localcluster,test/harness}/**"
          deny:
            - {pkg: flowdedup/internal/consensus, desc: &direction imports must follow the data flow}
        below-metadata:
          files: [*libraries, *clients, "**/internal/consensus/**"]
          deny:
            - {pkg: flowdedup/internal/metadata, desc: *direction}
        below-stream:
          files: [*libraries, *clients, "**/internal/{consensus,metadata}/**"]
          deny:
            - {pkg: flowdedup/internal/stream, desc: *direction}
        below-stages:
          files: [*libraries, *clients, "**/internal/{consensus,metadata,stream,ingest,assembly,registry}/*.go", "!$test"]
          deny:
            - {pkg: flowdedup/internal/ingest$, desc: *direction}
            - {pkg: flowdedup/internal/assembly$, desc: *direction}
            - {pkg: flowdedup/internal/registry$, desc: *direction}
        top-level:
          files: ["**/internal/**", "!**/internal/{node,simulation}/**", "!$test"]
          deny:
            - {pkg: flowdedup/internal/materialize$, desc: *direction}
            - {pkg: flowdedup/internal/query$, desc: *direction}
            - {pkg: flowdedup/internal/export$, desc: *direction}
            - {pkg: flowdedup/internal/node$, desc: *direction}
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(transport|consensus|metadata|epochlog|stream|ingest|assembly|registry|materialize|query|export|node)/
      - linters: [forbidigo, funlen]
        path: _test\.go$
