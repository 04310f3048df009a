# The plugin itself runs on each machine as twinblk-csi.service. These are Kubernetes's sidecars.
apiVersion: v1
kind: Namespace
metadata:
  name: twinblk
  labels: {pod-security.kubernetes.io/enforce: privileged}  # For hostPath volumes.
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: twinblk.csi}
spec: {attachRequired: true, fsGroupPolicy: File, volumeLifecycleModes: [Persistent]}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: twinblk}
provisioner: twinblk.csi
allowVolumeExpansion: true
parameters: {iops: "1000", csi.storage.k8s.io/fstype: ext4}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: controller, namespace: twinblk}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: twinblk-controller}
rules:
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
  - {apiGroups: [""], resources: [persistentvolumeclaims/status], verbs: [patch]}
  - {apiGroups: [""], resources: [nodes, pods], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
  - apiGroups: [storage.k8s.io]
    resources: [csinodes, storageclasses, volumeattributesclasses]
    verbs: [get, list, watch]
  - {apiGroups: [storage.k8s.io], resources: [volumeattachments], verbs: [get, list, watch, patch]}
  - {apiGroups: [storage.k8s.io], resources: [volumeattachments/status], verbs: [patch]}
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshots, volumesnapshotclasses]
    verbs: [get, list, watch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotcontents, volumesnapshotcontents/status]
    verbs: [get, list, watch, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: twinblk-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: twinblk-controller}
subjects: [{kind: ServiceAccount, name: controller, namespace: twinblk}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: leader-election, namespace: twinblk}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, list, watch, create, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: leader-election, namespace: twinblk}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: leader-election}
subjects: [{kind: ServiceAccount, name: controller, namespace: twinblk}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: controller, namespace: twinblk}
spec:
  replicas: 2
  selector: {matchLabels: {app: twinblk-controller}}
  template:
    metadata: {labels: {app: twinblk-controller}}
    spec:
      serviceAccountName: controller
      priorityClassName: system-cluster-critical
      nodeSelector: {twinblk.csi/controller: "true"}
      tolerations: [{key: node-role.kubernetes.io/control-plane, operator: Exists}]
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: twinblk-controller}}
      containers:
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v6.0.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=120s, --extra-create-metadata]
          volumeMounts: &mounts [{name: plugin, mountPath: /csi}]
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.8.0
          args: &arguments [--csi-address=/csi/csi.sock, --leader-election, --timeout=120s]
          volumeMounts: *mounts
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v2.0.0
          args: *arguments
          volumeMounts: *mounts
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.2.0
          args: *arguments
          volumeMounts: *mounts
      volumes:
        - {name: plugin, hostPath: {path: /var/lib/kubelet/plugins/twinblk.csi, type: Directory}}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: registrar, namespace: twinblk}
spec:
  selector: {matchLabels: {app: twinblk-registrar}}
  template:
    metadata: {labels: {app: twinblk-registrar}}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      containers:
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.13.0
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/twinblk.csi/csi.sock
          volumeMounts:
            - {name: plugin, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - {name: plugin, hostPath: {path: /var/lib/kubelet/plugins/twinblk.csi, type: Directory}}
        - {name: registration, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
