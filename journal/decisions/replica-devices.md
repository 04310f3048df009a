# Binding replicas to devices

## Problem

Three storage nodes started before their file systems were mounted, formatted empty devices and
acknowledged destage. The hosts trimmed their logs. The nodes then returned with the original devices,
whose markers said "complete", and served the old data while health was `ok`.

The map named a replica by its shard, and the marker was a statement of the device about itself. Neither
said which device had acknowledged the writes. Three more paths had the same cause:

- Two replacements catch up and take writes. Their two predecessors return while the third node is
  emptied, and vouch for each other.
- The empty device overwrote the original's high-water mark, so an old image of the original passed.
- An old image is detected, catches up and takes writes. Its original returns with the same format id
  and a sequence above the new mark.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Refuse writes once catch-up has found the group lost | Writes pass until then, and the other three paths remain |
| Distrust every device other than the last one seen | Never stale, but one start without the mounts loses every group for good |
| Let a new device acknowledge while one bound device does, and outdate the absent ones | No stall with two empty devices, but the only current complete copy is then one device, which breaks I13 |
| A format id in each replica | 11 bytes for each of up to 98,304 replicas, 1.1 MB more in a map that must stay below 1.5 MiB |
| Bind each in-sync replica to one device; list absent devices in the shard (chosen) | No bytes while all devices are present, and old maps are valid unchanged |

An in-sync replica on another device refuses writes, so the absent device stays current for as long as
the map names it. The binding moves in one etcd transaction: when the new device has caught up, or when
two complete replicas allow a demotion to joining. A replica without its marker is treated alike.

The binding is for each replica, not each shard: a new device can catch up in one group while another
group of the same shard is lost and still needs the old one.

## Images of one device

Images share the format id, which seeds the record checksums and cannot change. An outdated device
therefore skips its journal sequence to an unused value of the upper 16 bits, which needed no format change.

The first version did so only for a device below its mark. That was wrong: an image that returns after
a replacement has no mark to fail, becomes the recorded device, and its original then passes for it.
Now every unlisted device that is not newly formatted takes a number, from a counter in the shard's entry.

## What the random test found

A joining replica seemed free to accept writes on any device, since it has to catch up anyway. In 1 of
4,400 seeds it caught up and reported so, the node restarted on another device and acknowledged writes, and
the manager's commit of the promotion arrived after that. The first device was then bound without those
writes. A device now acknowledges nothing until the map records it.

## Cost

With two of three devices empty, destage used to continue during catch-up and now waits for it. A group
that is lost for good used to accept writes that could never be read; now they stay in the logs, until an
operator [accepts the loss](accepted-group-loss.md).

## Breaking it

Each row is one change to the source. The last column counts failures in the 40 default seeds that
exchange devices.

| Change | A test of `AbsentDeviceTest` that fails | Seeds |
|---|---|---|
| An incomplete in-sync replica accepts writes | `WriteWaitsUntilOriginalDevicesReturn` | 14 |
| A returning device is not bound again | The same | 39 |
| A marker counts on any device | None: their outdated devices also erase their markers | 6 |
| An unrecorded device accepts writes | `JoiningReplicaRefusesWritesUntilMapRecordsItsDevice` | 0 |
| An unlisted device keeps its history number | `OriginalOfImageThatReturnedAfterItsReplacementIsOutdated` | 3 |
