# A listing of etcd took quadratic time

Found by a model that compared the code with etcd's source. The simulated store does not show it.

**Symptom.** With 35,000 volumes and 500,000 snapshots, a manager served its first lease after 74 s, for which etcd computed 79 s. With five million snapshots, etcd alone needed
5.2 s for the first page, whose timeout was 0.6 s.

**Cause.** Each page of 2,000 keys asked for everything from its first key to the end of the prefix. etcd 3.4 visits all keys of a range to count them, whatever the limit, and holds
its index's lock meanwhile. A manager also listed everything twice, for its store and for its cache.

**Fix.** `key_listing.cc` gives each page a narrow range, and reads four pages at a time.

- The volume ids divide `snapshots/`. No method that only observes pages can avoid one request that contains all of them, since they share a prefix of 20 characters.
- The names have no known distribution. A range with more than eight pages left is split at the ends of the subtrees that contain the page's last key, and each part by its next character.
- The cache copies the store's replica, with which it shares the entries.

**Rejected, on paper.**

| Option | Why not |
|---|---|
| Pages of 20,000 keys | Still quadratic, and the first request still stops etcd's writes for seconds |
| A range that doubles in the key space | Hexadecimal digits leave gaps at every position, and the range overshoots into the largest subtree |
| Splitting only near the depth at which a page's keys differ | Quadratic for many tenants with long common prefixes, which the test therefore has |
| etcd's snapshot stream | It would depend on the format of etcd's file |

**Tests.** `KeyListingTest` sums the counts that real etcd reports. Without the splits, 8,192 names take 1,052,672 visits, where the limit is 98,304, and one request visits all 5,601
snapshots, where the limit is 400.

**Limit.** Snapshots without their volumes get no bounds in advance: after a restore that was interrupted between the two, or below `refusal/former/`. Their listing is linear, but its first
requests each take seconds, within a page's timeout of 5 s and then 10 s. That was not run at full size.

[metadata-at-size.md](../decisions/metadata-at-size.md) has the measurements.
