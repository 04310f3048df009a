apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: example, namespace: default}
spec:
  storageClassName: twinblk
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 10Gi}}
