{{- if lt (int .Values.replicas) 3 }}{{ fail "replicas must be at least 3" }}{{ end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "flowdedup.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  # No node is ready until the cluster exists, and `flowdedup init` needs all of them.
  podManagementPolicy: Parallel
  # A ready node gets this time to take its partitions back. Some versions of Kubernetes ignore it under Parallel.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "flowdedup.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "flowdedup.labels" . | nindent 8 }}
      annotations:
        checksum/config: {{ toJson (list .Values.config .Values.archive) | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "flowdedup.labels" . | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" .Values.requireZoneSpread }}
          labelSelector:
            matchLabels: {{- include "flowdedup.labels" . | nindent 14 }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      containers:
        - name: flowdedup
          image: {{ required "image is required" .Values.image | quote }}
          args:
            - serve
            - --config=/etc/flowdedup/config/config.yaml
            - --id=$(POD_NAME)
            - --machine=$(MACHINE_NAME)
            - --advertise-host=$(POD_NAME).{{ include "flowdedup.domain" . }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: MACHINE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            {{- if not .Values.config.zone }}
            # Kubernetes copies this label from the machine from version 1.35 on. Without it the zone is empty.
            - name: FLOWDEDUP_SERVE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- end }}
            {{- with .Values.env }}{{ toYaml . | nindent 12 }}{{ end }}
          {{- if .Values.archive.url }}
          envFrom:
            - secretRef:
                name: {{ required "archive.credentialsSecret is required with archive.url" .Values.archive.credentialsSecret }}
          {{- end }}
          ports:
            - {name: otlp-grpc, containerPort: 4317}
            - {name: otlp-http, containerPort: 4318}
            - {name: api, containerPort: 4380}
            - {name: peer, containerPort: 4383}
          readinessProbe:
            # It passes once the node has restored its copies, which rollouts and the disruption budget wait for.
            httpGet: {path: /rolloutz, port: api, scheme: {{ include "flowdedup.probeScheme" . }}}
            periodSeconds: 5
            timeoutSeconds: 3
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: {{ include "flowdedup.probeScheme" . }}}
            timeoutSeconds: 5
            failureThreshold: 12
          lifecycle:
            # The pod leaves the Service first. On SIGTERM the node then answers its open requests, seals its streams
            # and hands over its partitions.
            preStop: {sleep: {seconds: 5}}
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/flowdedup}
            - {name: config, mountPath: /etc/flowdedup/config, readOnly: true}
            {{- if not .Values.insecure }}
            - {name: credentials, mountPath: /etc/flowdedup/credentials, readOnly: true}
            {{- end }}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        {{- if not .Values.insecure }}
        - name: credentials
          secret:
            secretName: {{ required "credentialsSecret is required unless insecure is true" .Values.credentialsSecret }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size }}}
