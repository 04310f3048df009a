# It needs the CRDs and the snapshot controller of kubernetes-csi/external-snapshotter.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata: {name: twinblk}
driver: twinblk.csi
deletionPolicy: Delete
