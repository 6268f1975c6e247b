# Needs the secret sluice-security and the claim sluice-data; see docs/deploying.md.
# Each container's memory limit is above 1.1 times --memory plus 200 MB.
apiVersion: v1
kind: ConfigMap
metadata:
  name: sluice
data:
  SLUICE_DATA: /data
  SLUICE_JOIN: sluice-coordinators:7433
  SLUICE_LISTEN_ADDRESS: 0.0.0.0
  SLUICE_SECURITY_DIRECTORY: /etc/sluice/security
  SLUICE_MAX_SPILL_SIZE: 40GB
  # With the spill files, this fits a worker's volume of 200Gi.
  SLUICE_DISK_CACHE_SIZE: 150GB
---
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: sluice
spec:
  selector: {app: sluice, role: coordinator}
  ports:
    - {name: postgres, port: 5433}
    - {name: https, port: 8080}
---
# Resolves to every coordinator, ready or not: one becomes ready only after a worker has joined.
apiVersion: v1
kind: Service
metadata:
  name: sluice-coordinators
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: sluice, role: coordinator}
  ports:
    - {name: internal, port: 7433}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: sluice-coordinator
spec:
  serviceName: sluice-coordinators
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: sluice, role: coordinator}
  template:
    metadata:
      labels: {app: sluice, role: coordinator}
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 315
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: sluice
          image: sluice:0.5.0
          args: [node, --role=coordinator, --memory=4GB, --threads=4]
          # Connections keep arriving until all proxies have removed the pod.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          envFrom:
            - configMapRef: {name: sluice}
          env:
            - name: SLUICE_NODE_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: SLUICE_ADVERTISE_ADDRESS
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          resources:
            requests: {cpu: 4, memory: 5Gi}
            limits: {memory: 5Gi}
          startupProbe:
            httpGet: {path: /health, port: 8080}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health, port: 8080}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /ready, port: 8080}
            periodSeconds: 2
          volumeMounts:
            - {name: security, mountPath: /etc/sluice/security, readOnly: true}
            - {name: data, mountPath: /data, readOnly: true}
            - {name: state, mountPath: /var/lib/sluice}
      volumes:
        - name: security
          secret: {secretName: sluice-security, defaultMode: 0440}
        - name: data
          persistentVolumeClaim: {claimName: sluice-data, readOnly: true}
        - name: state
          # A quarter of SLUICE_MAX_SPILL_SIZE for unread results, and 2Gi for the logs.
          emptyDir: {sizeLimit: 12Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: sluice-worker
spec:
  serviceName: sluice-workers
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: sluice, role: worker}
  template:
    metadata:
      labels: {app: sluice, role: worker}
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 315
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: sluice, role: worker}
      containers:
        - name: sluice
          image: sluice:0.5.0
          args: [node, --role=worker, --memory=24GB, --threads=8]
          envFrom:
            - configMapRef: {name: sluice}
          env:
            - name: SLUICE_NODE_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: SLUICE_ADVERTISE_ADDRESS
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # If pods lack this label of their machine, each worker is its own domain.
            - name: SLUICE_FAILURE_DOMAIN
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          resources:
            requests: {cpu: 8, memory: 27Gi}
            limits: {memory: 27Gi}
          startupProbe:
            httpGet: {path: /health, port: 8080}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health, port: 8080}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /ready, port: 8080}
            periodSeconds: 2
          volumeMounts:
            - {name: security, mountPath: /etc/sluice/security, readOnly: true}
            - {name: data, mountPath: /data, readOnly: true}
            - {name: state, mountPath: /var/lib/sluice}
      volumes:
        - name: security
          secret: {secretName: sluice-security, defaultMode: 0440}
        - name: data
          persistentVolumeClaim: {claimName: sluice-data, readOnly: true}
  # The disk tier outlives the pod, so a restart or an upgrade does not fill it again.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
