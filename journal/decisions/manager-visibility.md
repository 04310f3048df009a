# A manager that cannot see

## Problem

A manager called a volume refused, and advised salvage, whenever neither of its hosts answered. One
that was cut off from the nodes said so of every healthy volume, and `volume salvage` then agreed.

## Options

| Option | Result |
|---|---|
| Trust only the refusal that a lease holder records | With both hosts dead, no host may be left to record it, and salvage would be impossible |
| Say "unknown" if no node answers | Misses a manager that keeps its own rack, or loses only the two hosts |
| Relay the whole survey through another manager | Fixes reports, but doubles the largest messages, and the client can ask that manager itself |
| Ask the other managers to ping the silent hosts, and otherwise require a host and, without another manager, a majority of the nodes | Chosen |

The check runs only when silence would make a volume refused or the backend critical, so one dead
host costs `status` no extra time. One finding covers all volumes of a report: a manager that is
partly blind may show a lost volume as unknown, and the CLI then takes another manager's answer.

If all managers lose the same two hosts while other hosts answer, that still looks like their death.
Salvage only reads the source, so the mistake costs a needless copy.
