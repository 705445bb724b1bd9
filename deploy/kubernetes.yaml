# kubectl create secret generic kavrel --from-literal=access-key=root \
#   --from-literal=secret-key=$(openssl rand -hex 20) --from-literal=cluster-secret=$(openssl rand -hex 32)
# kubectl apply -f kubernetes.yaml
# kubectl exec kavrel-0 -- kavrel cluster init --nodes 3
# The console: kubectl port-forward kavrel-0 13000
apiVersion: v1
kind: Service
metadata:
  name: kavrel-peers
spec:
  clusterIP: None
  # Nodes become ready only after cluster init, for which they must reach each other.
  publishNotReadyAddresses: true
  selector: {app: kavrel}
  ports:
    - {name: peer, port: 11000}
    - {name: metrics, port: 13001}
---
apiVersion: v1
kind: Service
metadata:
  name: kavrel
spec:
  selector: {app: kavrel}
  ports:
    - {name: s3, port: 9000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kavrel
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: kavrel}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kavrel
spec:
  serviceName: kavrel-peers
  replicas: 3
  podManagementPolicy: Parallel
  # Gives a restarted node time to backfill before the next one stops. `kavrel node ok-to-stop` is the exact check.
  minReadySeconds: 60
  selector:
    matchLabels: {app: kavrel}
  template:
    metadata:
      labels: {app: kavrel}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "13001"
    spec:
      # Service links would define KAVREL_* variables.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # A stop waits up to 10 minutes for uploads and downloads.
      terminationGracePeriodSeconds: 660
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: kavrel}
      containers:
        - name: kavrel
          # Build it from deploy/Dockerfile and push it to a registry that the cluster can pull from.
          image: registry.example.com/kavrel:latest
          env:
            - name: KAVREL_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: KAVREL_ZONE
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - {name: KAVREL_ADVERTISE_ADDR, value: "$(KAVREL_NAME).kavrel-peers:11000"}
            - {name: KAVREL_JOIN, value: "kavrel-0.kavrel-peers:11000,kavrel-1.kavrel-peers:11000,kavrel-2.kavrel-peers:11000"}
            - {name: KAVREL_METRICS_ADDR, value: ":13001"}
            - {name: KAVREL_MEMORY, value: 3GiB}
            # The Service still routes to a pod for a moment after its SIGTERM.
            - {name: KAVREL_STOP_DELAY, value: 5s}
            - {name: KAVREL_RUNTIME_DIR, value: /run/kavrel}
            - {name: KAVREL_CLUSTER_SECRET_FILE, value: /secrets/cluster-secret}
            - {name: KAVREL_ACCESS_KEY_FILE, value: /secrets/access-key}
            - {name: KAVREL_SECRET_KEY_FILE, value: /secrets/secret-key}
          ports:
            - {name: s3, containerPort: 9000}
            - {name: peer, containerPort: 11000}
            - {name: metrics, containerPort: 13001}
          startupProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources:
            requests: {cpu: "1", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: runtime, mountPath: /run/kavrel}
            - {name: secrets, mountPath: /secrets, readOnly: true}
      volumes:
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: secrets
          secret: {secretName: kavrel}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
