# An OpenTelemetry Collector on each application host. It needs a distribution with the file_storage extension and the
# redaction and transform processors, such as otelcol-contrib.
# Requests stay in the queue on disk until the cluster acknowledges them.
extensions:
  file_storage:
    directory: ${env:QUEUE_DIRECTORY:-/var/lib/otelcol/flowdedup}
    create_directory: true
    fsync: true

receivers:
  otlp:
    protocols:
      grpc:
        endpoint: ${env:OTLP_GRPC_ADDRESS:-127.0.0.1:4317}
        max_recv_msg_size_mib: 32
      http:
        endpoint: ${env:OTLP_HTTP_ADDRESS:-127.0.0.1:4318}

# The cluster stores spans unchanged, so card numbers are masked here, before the queue. The six patterns are identical,
# and have three parts:
#  1. What may precede the number: anything but a digit, a decimal point after a number, or part of a hexadecimal ID.
#  2. 13 to 19 digits that start like a card number, also in groups. Other numbers of that form are masked too.
#     All groups after three groups of 4 are masked, because a card number can start at any of them.
#     So are the groups that could continue a card number after 8-8, 4-6-4 and 4-7-4.
#     A group of 12 is the end of a UUID.
#  3. What may follow: anything but a digit or part of a hexadecimal ID. "D" is the separator of track data.
processors:
  # Rewrites the arrays and maps that the queue or the masking cannot handle. The queue acknowledges a request that is
  # nested over 100 protobuf messages deep, and then discards it. An event's attribute with 30 nested maps has 97.
  transform/collections:
    error_mode: propagate
    trace_statements:
      - &collections
        context: resource
        # An array or map with a NaN or an infinity has no JSON encoding, so its text is empty.
        conditions: ['IsMatch(ToKeyValueString(attributes), "=(?: |$)|(?:[\\[{][^\\[{]*){31}")']
        statements:
          - 'set(cache["json"], attributes)'
          - 'stringify_all(cache)'
          # Without JSON, the attributes are flattened if they are too deep or have a card number. In the argument
          # depth, 20 nested arrays count as 30 levels.
          - 'set(cache["flat"], {})'
          - 'set(cache["flat"], attributes) where cache["json"] == ""'
          - 'flatten(cache["flat"], "root", 30, true)'
          - 'flatten(attributes) where IsMatch(String(Keys(cache["flat"])), "(?:\\.(?:[^.\"\\\\]|\\\\.)*){21}") or IsMatch(ToKeyValueString(cache["flat"]), "(^|(?:%|%25|u00)[[:xdigit:]]{2}|\\x5c(?:[abf]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})|[^\\w.]|(?:^|\\D|[a-zA-Z_.]\\d+)\\.|[g-zG-Z_][a-fA-F]*|\\b(?:B|(?i:a?cc)))(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:(?:[ +_-]|%20)\\d{4}){2}(?:(?:[ +_-]|%20)(?:\\d{13}|\\d{1,11}))+|(?:[ +_-]|%20)(?:\\d{4}(?:[ +_-]|%20)\\d{5}|\\d{5}(?:[ +_-]|%20)\\d{6}|\\d{6}(?:[ +_-]|%20)\\d{5}|\\d{6,7}(?:[ +_-]|%20)\\d{4}(?:(?:[ +_-]|%20)\\d{3,7})*)|\\d\\d(?:[ +_-]|%20)\\d{13}|\\d{4}(?:(?:[ +_-]|%20)\\d{8})+|(?:(?:[ +_-]|%20)\\d{3}){3})(\\b|[a-fA-F]*[g-zG-Z_]|D\\d{7})")'
          # Otherwise, arrays and maps become JSON strings if one has over 30 levels. The merge restores the scalars.
          - 'replace_pattern(cache["json"], "\"(?:[^\"\\\\]|\\\\.)*\"|[^\"\\[\\]{}]+", "")'
          - 'replace_pattern(cache["json"], "[\\[{]", "<")'
          - 'replace_pattern(cache["json"], "[\\]}]", ">")'
          - 'set(cache["scalars"], attributes) where not IsMatch(cache["json"], "^(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<(?:<>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*>)*$")'
          # The dots of the keys are escaped, so that only the elements of arrays and maps get a key with a dot.
          - 'replace_all_patterns(cache["scalars"], "key", "\\.", "\uE000") where cache["scalars"] != nil'
          - 'flatten(cache["scalars"], depth=1) where cache["scalars"] != nil'
          - 'delete_matching_keys(cache["scalars"], "\\.") where cache["scalars"] != nil'
          - 'replace_all_patterns(cache["scalars"], "key", "\uE000", ".") where cache["scalars"] != nil'
          - 'stringify_all(attributes) where cache["scalars"] != nil'
          - 'merge_maps(attributes, cache["scalars"], "update") where cache["scalars"] != nil'
      - {<<: *collections, context: scope}
      - {<<: *collections, context: span}
      - {<<: *collections, context: spanevent}
  # Strings. Matches cannot overlap, so a second pass finds a number that directly follows another.
  transform/cards:
    error_mode: propagate
    trace_statements:
      - context: resource
        statements:
          - &attributes 'replace_all_patterns(attributes, "value", "(^|(?:%|%25|u00)[[:xdigit:]]{2}|\\x5c(?:[abf]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})|[^\\w.]|(?:^|\\D|[a-zA-Z_.]\\d+)\\.|[g-zG-Z_][a-fA-F]*|\\b(?:B|(?i:a?cc)))(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:(?:[ +_-]|%20)\\d{4}){2}(?:(?:[ +_-]|%20)(?:\\d{13}|\\d{1,11}))+|(?:[ +_-]|%20)(?:\\d{4}(?:[ +_-]|%20)\\d{5}|\\d{5}(?:[ +_-]|%20)\\d{6}|\\d{6}(?:[ +_-]|%20)\\d{5}|\\d{6,7}(?:[ +_-]|%20)\\d{4}(?:(?:[ +_-]|%20)\\d{3,7})*)|\\d\\d(?:[ +_-]|%20)\\d{13}|\\d{4}(?:(?:[ +_-]|%20)\\d{8})+|(?:(?:[ +_-]|%20)\\d{3}){3})(\\b|[a-fA-F]*[g-zG-Z_]|D\\d{7})", "$${1}****$${2}")'
          - &keys 'replace_all_patterns(attributes, "key", "(^|(?:%|%25|u00)[[:xdigit:]]{2}|\\x5c(?:[abf]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})|[^\\w.]|(?:^|\\D|[a-zA-Z_.]\\d+)\\.|[g-zG-Z_][a-fA-F]*|\\b(?:B|(?i:a?cc)))(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:(?:[ +_-]|%20)\\d{4}){2}(?:(?:[ +_-]|%20)(?:\\d{13}|\\d{1,11}))+|(?:[ +_-]|%20)(?:\\d{4}(?:[ +_-]|%20)\\d{5}|\\d{5}(?:[ +_-]|%20)\\d{6}|\\d{6}(?:[ +_-]|%20)\\d{5}|\\d{6,7}(?:[ +_-]|%20)\\d{4}(?:(?:[ +_-]|%20)\\d{3,7})*)|\\d\\d(?:[ +_-]|%20)\\d{13}|\\d{4}(?:(?:[ +_-]|%20)\\d{8})+|(?:(?:[ +_-]|%20)\\d{3}){3})(\\b|[a-fA-F]*[g-zG-Z_]|D\\d{7})", "$${1}****$${2}")'
      # The pattern is slow, so the conditions first look for 13 digits or separators.
      - context: span
        conditions: [&has_digits 'IsMatch(ToKeyValueString(attributes), "\\d[\\d +_%-]{12}")']
        statements: [*attributes, *attributes, *keys, *keys]
      - context: span
        conditions:
          - &name_has_digits 'IsMatch(name, "\\d[\\d +_%-]{12}")'
          - 'IsMatch(status.message, "\\d[\\d +_%-]{12}")'
        statements:
          - &name 'replace_pattern(name, "(^|(?:%|%25|u00)[[:xdigit:]]{2}|\\x5c(?:[abf]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})|[^\\w.]|(?:^|\\D|[a-zA-Z_.]\\d+)\\.|[g-zG-Z_][a-fA-F]*|\\b(?:B|(?i:a?cc)))(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:(?:[ +_-]|%20)\\d{4}){2}(?:(?:[ +_-]|%20)(?:\\d{13}|\\d{1,11}))+|(?:[ +_-]|%20)(?:\\d{4}(?:[ +_-]|%20)\\d{5}|\\d{5}(?:[ +_-]|%20)\\d{6}|\\d{6}(?:[ +_-]|%20)\\d{5}|\\d{6,7}(?:[ +_-]|%20)\\d{4}(?:(?:[ +_-]|%20)\\d{3,7})*)|\\d\\d(?:[ +_-]|%20)\\d{13}|\\d{4}(?:(?:[ +_-]|%20)\\d{8})+|(?:(?:[ +_-]|%20)\\d{3}){3})(\\b|[a-fA-F]*[g-zG-Z_]|D\\d{7})", "$${1}****$${2}")'
          - *name
          - &message 'replace_pattern(status.message, "(^|(?:%|%25|u00)[[:xdigit:]]{2}|\\x5c(?:[abf]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})|[^\\w.]|(?:^|\\D|[a-zA-Z_.]\\d+)\\.|[g-zG-Z_][a-fA-F]*|\\b(?:B|(?i:a?cc)))(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:(?:[ +_-]|%20)\\d{4}){2}(?:(?:[ +_-]|%20)(?:\\d{13}|\\d{1,11}))+|(?:[ +_-]|%20)(?:\\d{4}(?:[ +_-]|%20)\\d{5}|\\d{5}(?:[ +_-]|%20)\\d{6}|\\d{6}(?:[ +_-]|%20)\\d{5}|\\d{6,7}(?:[ +_-]|%20)\\d{4}(?:(?:[ +_-]|%20)\\d{3,7})*)|\\d\\d(?:[ +_-]|%20)\\d{13}|\\d{4}(?:(?:[ +_-]|%20)\\d{8})+|(?:(?:[ +_-]|%20)\\d{3}){3})(\\b|[a-fA-F]*[g-zG-Z_]|D\\d{7})", "$${1}****$${2}")'
          - *message
      - context: spanevent
        conditions: [*has_digits, *name_has_digits]
        statements: [*attributes, *attributes, *keys, *keys, *name, *name]
  # What remains in the attributes of resources, scopes, spans and events. A number, array or map with a match becomes a
  # string. This processor also masks parts 1 and 3.
  redaction/cards: &redaction
    allow_all_keys: true
    redact_all_types: true
    summary: silent
    # The negation of the conditions above.
    allowed_values: ['^(?:\D|\d[\d +_%-]{0,11}(?:[^\d +_%-]|$))*$']
    blocked_values: ['(^|(?:%|%25|u00)[[:xdigit:]]{2}|\x5c(?:[abf]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})|[^\w.]|(?:^|\D|[a-zA-Z_.]\d+)\.|[g-zG-Z_][a-fA-F]*|\b(?:B|(?i:a?cc)))(?:2[2-7]|[3-6]\d)\d\d(?:\d{9,15}|(?:(?:[ +_-]|%20)\d{4}){2}(?:(?:[ +_-]|%20)(?:\d{13}|\d{1,11}))+|(?:[ +_-]|%20)(?:\d{4}(?:[ +_-]|%20)\d{5}|\d{5}(?:[ +_-]|%20)\d{6}|\d{6}(?:[ +_-]|%20)\d{5}|\d{6,7}(?:[ +_-]|%20)\d{4}(?:(?:[ +_-]|%20)\d{3,7})*)|\d\d(?:[ +_-]|%20)\d{13}|\d{4}(?:(?:[ +_-]|%20)\d{8})+|(?:(?:[ +_-]|%20)\d{3}){3})(\b|[a-fA-F]*[g-zG-Z_]|D\d{7})']
  redaction/second_pass: *redaction

exporters:
  otlp_grpc:
    # HOST:PORT. The host name should resolve to several nodes, or to a load balancer.
    endpoint: dns:///${env:FLOWDEDUP_ENDPOINT}
    balancer_name: round_robin
    compression: zstd
    # This exceeds the time for a scan plus the 8 s after which a node answers that it could not confirm a request.
    timeout: 30s
    # Without pings, a paused or powered-off node keeps its share of the requests, and each waits for the timeout.
    keepalive:
      time: 10s
      timeout: 3s
    # All services share the queue, so retries for a limited service would block the others.
    headers:
      flowdedup-on-limit: reject
    tls:
      ca_file: ${env:FLOWDEDUP_CREDENTIALS}/ca.crt
      cert_file: ${env:FLOWDEDUP_CREDENTIALS}/tls.crt
      key_file: ${env:FLOWDEDUP_CREDENTIALS}/tls.key
      # This applies to cert_file and key_file. A change of ca_file needs a restart.
      reload_interval: 1m
    retry_on_failure:
      # Short intervals keep a retried span inside its trace's window.
      initial_interval: 500ms
      max_interval: 2s
      max_elapsed_time: 0
    sending_queue:
      storage: file_storage
      sizer: bytes
      queue_size: 1073741824

service:
  extensions: [file_storage]
  pipelines:
    traces:
      # A batch processor would acknowledge spans that are only in memory.
      receivers: [otlp]
      processors: [transform/collections, transform/cards, redaction/cards, redaction/second_pass]
      exporters: [otlp_grpc]
