# /etc/flowdedup/config.yaml. The keys are the flags of `flowdedup serve`.
data-dir: /var/lib/flowdedup/data
credentials: /etc/flowdedup/credentials
seeds: [a.example.com:4383, b.example.com:4383, c.example.com:4383]
# This is the only line that differs between machines.
advertise-host: a.example.com
otlp-grpc: ":4317"
otlp-http: ":4318"
api: ":4380"
peer: ":4383"
log-json: true
