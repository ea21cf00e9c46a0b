# Required: the image built from the repository's Dockerfile, with its tag.
image: ""
# Required unless insecure is true: a Secret with the files of the node credential directory.
credentialsSecret: ""
# Required for init unless insecure is true: a Secret with the files of the admin credential directory.
adminSecret: ""
# `helm install` runs `flowdedup init`. A tool that renders every update as an installation needs false afterwards.
init: true
# Run without TLS and authentication.
insecure: false

# At least 3. Drain and remove the highest ordinals before lowering it.
replicas: 3
clusterDomain: cluster.local
# Pods are spread over zones where possible. With true, a pod that would unbalance them stays pending.
requireZoneSpread: false

# Keys of the configuration file, which are the flags of `flowdedup serve`.
config:
  log-json: true
# Further environment variables, such as FLOWDEDUP_EXPORT_HEADERS from a Secret.
env: []

# Keeps every trace readable. See docs/archive.md.
archive:
  # s3://BUCKET/PREFIX. Empty for no archive.
  url: ""
  retention: 24h
  # Required with url: a Secret with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, and optionally AWS_ENDPOINT_URL and AWS_REGION.
  credentialsSecret: ""

storage:
  size: 100Gi
  className: ""
resources:
  requests: {cpu: "2", memory: 8Gi}
  limits: {memory: 8Gi}
podAnnotations: {}
nodeSelector: {}
tolerations: []
imagePullSecrets: []

# ScrapeConfigs of the Prometheus Operator, which read the traffic metrics and the changes once for the cluster.
trafficScrape:
  enabled: false
  # Required unless insecure is true: a Secret with the files of a client directory that has the right read.
  credentialsSecret: ""
  # Labels that the scrapeConfigSelector of the Prometheus resource matches.
  labels: {}

# A DaemonSet of `flowdedup agent`. The Service RELEASE-agent leads each pod to the agent on its own machine.
agent:
  enabled: false
  # Required unless insecure is true: a Secret with the files of a client directory that has the right ingest.
  credentialsSecret: ""
  # A directory on every machine that user 65532 owns. It enables the spool, and needs the privileged security standard.
  spoolHostPath: ""
  # Keys of the configuration file, which are the flags of `flowdedup agent`.
  config:
    log-json: true
  resources:
    requests: {cpu: 20m, memory: 48Mi}
    limits: {memory: 1Gi}
  podAnnotations: {}
  nodeSelector: {}
  priorityClassName: ""
  # A machine without an agent drops the spans of its pods, so the agent tolerates every taint.
  tolerations: [{operator: Exists}]
