#!/bin/bash
# Runs at each boot of reboot_mapped_guest.py's guest. The package's unit runs host0. The other nodes
# stand for other machines, so they run until the end of a shutdown.
set -eux
cluster=/var/lib/cluster
export TWINBLK_CONFIG=$cluster/client.toml

create_cluster() {
  twinblk cluster up $cluster --hosts 2 --storage-nodes 3 --host-shards 1 --storage-shards 1 \
    --cache-size 256MiB --timeout 300
  for name in manual busy persistent; do
    twinblk volume create $name --size 512MiB --iops 5000
    twinblk volume attach $name --host host0
  done
  twinblk cluster down $cluster
  ln -s $TWINBLK_CONFIG /etc/twinblk/client.toml
  ln -s $cluster/*.crt $cluster/*.key /etc/twinblk
  mkdir /etc/systemd/system/twinblk@host.service.d
  printf '%s\n' '[Service]' User=root ExecStart= \
    "ExecStart=/usr/bin/twinblk host --config $cluster/host0/node.toml" \
    >/etc/systemd/system/twinblk@host.service.d/test.conf
  systemctl enable --now twinblk@host
  head -c 20M /dev/urandom >/root/expected
  mkdir /mnt/{manual,busy,persistent}
}

start_other_nodes() {
  for node in etcd0 manager0 storage0 storage1 storage2 host1; do
    systemd-run --scope --property=DefaultDependencies=no \
      twinblk "${node%[0-9]}" --config "$cluster/$node/node.toml" &>>"/root/$node.log" &
  done
}

map_volume() {
  until twinblk volume map "$1"; do sleep 2; done
}

write_files() {
  for name in manual busy persistent; do
    device=$(map_volume $name)
    mkfs.xfs -q "$device"
    mount "$device" /mnt/$name
  done
  systemctl enable twinblk-map@persistent || true
  echo '/dev/twinblk/persistent /mnt/persistent xfs _netdev,nofail,x-systemd.device-timeout=0' \
    >>/etc/fstab
  # Like a database, this service writes while it stops.
  systemd-run --working-directory=/mnt/busy \
    --property='ExecStop=/bin/sh -c "sleep 5; cp /root/expected file"' sleep infinity
  cp /root/expected /mnt/manual/file
  cp /root/expected /mnt/persistent/file
}

check_files() {
  for name in manual busy; do
    mount "$(map_volume $name)" /mnt/$name
  done
  timeout 60 sh -c 'until mountpoint -q /mnt/persistent; do sleep 1; done' || true
  for name in manual busy persistent; do
    cmp /root/expected /mnt/$name/file && result=passed || result=failed
    { echo "result: $result for volume $name"; } 2>/dev/null
  done
}

trap 'systemctl poweroff' ERR
if [[ -d $cluster ]]; then
  start_other_nodes
  check_files
  systemctl poweroff
else
  create_cluster
  start_other_nodes
  write_files
  systemctl reboot
fi
