# Three nodes. docs/guides/containers.md has the steps, and creates the Secret `raftvec-credentials`.
apiVersion: v1
kind: Service
metadata:
  name: raftvec
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it under this name.
  publishNotReadyAddresses: true
  selector: {app: raftvec}
  ports:
    - {name: peer, port: 6335}
---
apiVersion: v1
kind: Service
metadata:
  name: raftvec-api
spec:
  selector: {app: raftvec}
  ports:
    - {name: http, port: 6333}
    - {name: grpc, port: 6334}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: raftvec
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: raftvec}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: raftvec
spec:
  serviceName: raftvec
  replicas: 3
  # No node becomes ready alone, so pods must start together.
  podManagementPolicy: Parallel
  # With Parallel, RollingUpdate can delete a pod while another is down. update-pods evicts them
  # instead, which the PodDisruptionBudget refuses until all others are ready.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app: raftvec}
  template:
    metadata:
      labels: {app: raftvec}
    spec:
      automountServiceAccountToken: false
      # Their variables would start with RAFTVEC_, like the options.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        # Otherwise each start would first change the owner of every file.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: raftvec}
      containers:
        - name: raftvec
          image: raftvec
          env:
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: RAFTVEC_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: DOMAIN, value: "raftvec.$(NAMESPACE).svc"}
            # Names, unlike a pod's IP address, survive its replacement.
            - {name: RAFTVEC_ADVERTISE_HTTP_ADDR, value: "$(RAFTVEC_NAME).$(DOMAIN):6333"}
            - {name: RAFTVEC_ADVERTISE_GRPC_ADDR, value: "$(RAFTVEC_NAME).$(DOMAIN):6334"}
            - {name: RAFTVEC_ADVERTISE_PEER_ADDR, value: "$(RAFTVEC_NAME).$(DOMAIN):6335"}
            - name: RAFTVEC_JOIN
              value: "raftvec-0.$(DOMAIN):6335,raftvec-1.$(DOMAIN):6335,raftvec-2.$(DOMAIN):6335"
            - {name: RAFTVEC_RUNTIME_DIR, value: /run/raftvec}
            - {name: RAFTVEC_TLS_DIR, value: /etc/raftvec}
            - {name: RAFTVEC_API_KEY_FILE, value: /etc/raftvec/api-key}
            # Longer than the Service takes to remove a terminating pod.
            - {name: RAFTVEC_SHUTDOWN_DELAY_MS, value: "5000"}
            # For `kubectl exec`.
            - {name: RAFTVEC_URL, value: "https://$(RAFTVEC_NAME).$(DOMAIN):6333"}
          ports:
            - {name: http, containerPort: 6333}
            - {name: grpc, containerPort: 6334}
            - {name: peer, containerPort: 6335}
          # There is no liveness probe. A node exits by itself when a restart would help.
          # The next eviction must wait until each replica of a new pod has caught up.
          readinessProbe:
            httpGet: {path: "/readyz?full=true", port: http, scheme: HTTPS}
            periodSeconds: 1
            timeoutSeconds: 3
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/raftvec}
            - {name: runtime, mountPath: /run/raftvec}
            - {name: credentials, mountPath: /etc/raftvec, readOnly: true}
      volumes:
        # It survives a restart of the container. A new pod starts like a rebooted machine.
        - name: runtime
          emptyDir: {medium: Memory}
        - name: credentials
          secret: {secretName: raftvec-credentials, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
