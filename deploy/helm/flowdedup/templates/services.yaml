# Nodes must resolve each other before they are ready, and the API must answer while spans are refused.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "flowdedup.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "flowdedup.labels" . | nindent 4 }}
  ports:
    - {name: api, port: 4380}
    - {name: peer, port: 4383}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "flowdedup.labels" . | nindent 4 }}
spec:
  selector: {{- include "flowdedup.labels" . | nindent 4 }}
  ports:
    - {name: otlp-grpc, port: 4317}
    - {name: otlp-http, port: 4318}
    - {name: api, port: 4380}
