# Bugs: what the chunk backend's scenarios found on stripes

The stripe backend passed its own tests, but lacked many fixes of the chunk backend. Its tests had mostly stopped
servers, and had rarely made them slow, full or partly corrupt.

| Bug | Fix |
|---|---|
| Units with damage in different rows were not repaired | Repair decodes row by row |
| A hung source stopped a rebuild | Another source is read after 1 s |
| A slow drive was never replaced | A lasting operation time above 500 ms and four times the median suspends it |
| A host's own outage suspended healthy servers | It withholds its reports after one |
| Two damaged layout pages failed a running drive, which then kept excluded units | The scrub rewrites the layout from memory |
| On a full file system, the metadata log could not grow, and a torn frame stopped the start | Log pages are preallocated, and the frame's repair does not wait for space |
| A restart gave repair its reserve again | The used reserve is a record of the drive |
| A cluster that filled during a rack outage stayed full | Holders continue to collect while it is full. This recovers only part of the capacity |
| Moves filled their target | The planner counts bytes in flight and keeps a margin |
| A lost member stayed listed until its whole group was complete, so the next loss needed `node abandon` | It leaves once its own replacement is complete |
| A root replica waited for a drive that its server no longer had | The catch-up skips it. The model check does not include this rule |
| Health was `ok` with an unloadable map or a commit on rolled-back drives | Servers audit maps, and report refused commits |
| Health was briefly `ok` with over 50 peers and a missing unit | A difference counts until the members have compared twice |

Corruption of two pages at the end of a drive's log still acts as a rollback of that drive, which redundancy
tolerates (`CorruptEndOfOneDrivesLogLosesNothing`).
