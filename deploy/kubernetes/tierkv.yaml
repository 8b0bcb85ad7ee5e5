# Three nodes with TLS. docs/deployment.md creates the secrets tierkv-tls and tierkv-s3, and initializes the cluster.

# Gives each pod a stable name. A node is ready only after it has reached its peers, so the names must resolve before that.
apiVersion: v1
kind: Service
metadata:
  name: tierkv-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tierkv}
  ports:
    - {name: grpc, port: 7401}
---
# The ready nodes, for callers and the status page.
apiVersion: v1
kind: Service
metadata:
  name: tierkv
spec:
  selector: {app.kubernetes.io/name: tierkv}
  ports:
    - {name: grpc, port: 7401}
    - {name: resp, port: 7431}
    - {name: https, port: 7461}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tierkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tierkv}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tierkv
spec:
  serviceName: tierkv-nodes
  replicas: 3
  # No node is ready before init, so the pods cannot wait for each other. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: tierkv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tierkv}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tierkv}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tierkv}
      containers:
        - name: tierkv
          image: registry.example.com/tierkv:REPLACE
          args:
            - node
            - --data-dir=/var/lib/tierkv/data
            - --address=$(POD_NAME).$(NODE_DOMAIN):7401
            - --join=tierkv-0.$(NODE_DOMAIN):7401,tierkv-1.$(NODE_DOMAIN):7401,tierkv-2.$(NODE_DOMAIN):7401
            - --listen-address=:7401
            - --resp-address=:7431
            - --http-address=:7461
            # Below the container's memory limit and the volume's size.
            - --memory-limit=4GiB
            - --disk-limit=80GiB
            # Above the time in which the service stops sending new connections to a terminating pod.
            - --shutdown-delay=10s
            - --log-format=json
          envFrom:
            - secretRef: {name: tierkv-s3}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: NODE_DOMAIN, value: tierkv-nodes.$(POD_NAMESPACE).svc}
            # Empty, which is one zone for all, unless Kubernetes copies this label from the machine to the pod.
            - name: TIERKV_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # These are variables so that commands run with `kubectl exec` use them too.
            - {name: TIERKV_ENDPOINTS, value: "$(POD_NAME).$(NODE_DOMAIN):7401"}
            - {name: TIERKV_TLS_CA, value: /etc/tierkv/ca.crt}
            - {name: TIERKV_TLS_CERT, value: /etc/tierkv/tls.crt}
            - {name: TIERKV_TLS_KEY, value: /etc/tierkv/tls.key}
          ports:
            - {name: grpc, containerPort: 7401}
            - {name: resp, containerPort: 7431}
            - {name: https, containerPort: 7461}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # The disruption budget accounts for the other pods. Without the scope, pods that restart while
          # one is down would leave the service without endpoints.
          readinessProbe:
            httpGet: {path: "/readyz?scope=node", port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "2", memory: 5Gi}
            limits: {memory: 5Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tierkv}
            - {name: tls, mountPath: /etc/tierkv, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: tierkv-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
