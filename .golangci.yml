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
    # Imports follow the data flow: a package may import only from lower layers (docs/architecture.md).
    # A new package can import nothing from this module until it is listed here.
    depguard:
      rules:
        layer-0:
          files:
            - "**/internal/*/*.go"
            - "!$test"
            - "!**/internal/{summary,api,simhost,resources,transport,grpcserver}/*.go"
            - "!**/internal/{otlp,fingerprint,security,consensus,admission}/*.go"
            - "!**/internal/{epochlog,shape,jaeger,send,display,metadata}/*.go"
            - "!**/internal/{stream,registry}/*.go"
            - "!**/internal/{ingest,assembly,export}/*.go"
            - "!**/internal/{materialize,query}/*.go"
            - "!**/internal/node/*.go"
            - "!**/internal/{loadgen,verify,localcluster}/*.go"
          list-mode: lax
          deny: &module [{pkg: flowdedup/, desc: see the import layers in .golangci.yml}]
          allow: [flowdedup/internal/notify$]
        layer-1:
          files:
            - "**/internal/{summary,api,simhost,resources,transport,grpcserver}/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/bufferpool$, flowdedup/internal/codec$, flowdedup/internal/host$,
            flowdedup/internal/model$, flowdedup/internal/notify$, flowdedup/internal/prefetch$,
            flowdedup/internal/priority$,
          ]
        layer-2:
          files:
            - "**/internal/{otlp,fingerprint,security,consensus,admission}/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/api$, flowdedup/internal/bufferpool$, flowdedup/internal/codec$,
            flowdedup/internal/credential$, flowdedup/internal/fieldlz$, flowdedup/internal/host$,
            flowdedup/internal/inflate$, flowdedup/internal/metric$, flowdedup/internal/model$,
            flowdedup/internal/notify$, flowdedup/internal/prefetch$, flowdedup/internal/priority$,
            flowdedup/internal/summary$, flowdedup/internal/transport$,
          ]
        layer-3:
          files:
            - "**/internal/{epochlog,shape,jaeger,send,display,metadata}/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/admission$,
            flowdedup/internal/api$, flowdedup/internal/bufferpool$, flowdedup/internal/codec$,
            flowdedup/internal/consensus$, flowdedup/internal/host$, flowdedup/internal/metric$,
            flowdedup/internal/model$, flowdedup/internal/notify$, flowdedup/internal/otlp$,
            flowdedup/internal/prefetch$, flowdedup/internal/priority$, flowdedup/internal/summary$,
            flowdedup/internal/transport$,
          ]
        layer-4:
          files:
            - "**/internal/{stream,registry}/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/bufferpool$, flowdedup/internal/codec$, flowdedup/internal/consensus$,
            flowdedup/internal/epochlog$, flowdedup/internal/host$, flowdedup/internal/metadata$,
            flowdedup/internal/metric$, flowdedup/internal/model$, flowdedup/internal/notify$, flowdedup/internal/otlp$,
            flowdedup/internal/summary$, flowdedup/internal/transport$,
            flowdedup/internal/priority$,
          ]
        layer-5:
          files:
            - "**/internal/{ingest,assembly,export}/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/admission$,
            flowdedup/internal/bufferpool$, flowdedup/internal/fingerprint$, flowdedup/internal/grpcserver$,
            flowdedup/internal/host$, flowdedup/internal/metadata$, flowdedup/internal/metric$,
            flowdedup/internal/model$, flowdedup/internal/notify$, flowdedup/internal/otlp$,
            flowdedup/internal/registry$, flowdedup/internal/stream$, flowdedup/internal/summary$,
            flowdedup/internal/prefetch$, flowdedup/internal/priority$, flowdedup/internal/transport$,
            flowdedup/internal/codec$,
          ]
        layer-6:
          files:
            - "**/internal/{materialize,query}/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/api$, flowdedup/internal/assembly$, flowdedup/internal/host$, flowdedup/internal/jaeger$,
            flowdedup/internal/metadata$, flowdedup/internal/metric$, flowdedup/internal/model$,
            flowdedup/internal/otlp$, flowdedup/internal/registry$, flowdedup/internal/shape$,
            flowdedup/internal/stream$, flowdedup/internal/transport$, flowdedup/internal/ui$,
            flowdedup/internal/bufferpool$, flowdedup/internal/priority$,
          ]
        layer-7:
          files:
            - "**/internal/node/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/admission$, flowdedup/internal/assembly$, flowdedup/internal/consensus$,
            flowdedup/internal/credential$, flowdedup/internal/export$, flowdedup/internal/host$,
            flowdedup/internal/ingest$, flowdedup/internal/materialize$, flowdedup/internal/metadata$,
            flowdedup/internal/metric$, flowdedup/internal/model$, flowdedup/internal/query$,
            flowdedup/internal/registry$, flowdedup/internal/security$, flowdedup/internal/stream$,
            flowdedup/internal/transport$,
            flowdedup/internal/notify$, flowdedup/internal/priority$,
          ]
        # The generator and the verifier share no logic with the server, even in their tests.
        verification:
          files:
            - "**/internal/{loadgen,verify}/*.go"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/credential$, flowdedup/internal/loadgen$,
          ]
        black-box:
          files:
            - "**/internal/localcluster/*.go"
            - "**/test/harness/*.go"
          list-mode: lax
          deny: *module
          allow: [
            flowdedup/internal/api$, flowdedup/internal/credential$, flowdedup/internal/loadgen$,
            flowdedup/internal/localcluster$, flowdedup/internal/model$, flowdedup/internal/verify$,
          ]
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(transport|consensus|metadata|epochlog|stream|ingest|assembly|registry|materialize|query|export|node)/
      - linters: [forbidigo, funlen]
        path: _test\.go$
