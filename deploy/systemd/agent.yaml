# /etc/flowdedup-agent/agent.yaml. The keys are the flags of `flowdedup agent`.
endpoint: [a.example.com:4317, b.example.com:4317, c.example.com:4317]
credentials: /etc/flowdedup-agent/credentials
log-json: true
# zone: eu-west-1a
# Acknowledge from this host's disk while the cluster does not. That is one copy instead of two.
# spool-directory: /var/lib/flowdedup-agent/spool
