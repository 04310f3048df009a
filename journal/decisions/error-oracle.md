# Errors that a fault does not explain

## Problem

The simulator accepted `kRefused` during any fault, and the random test of real processes ran with `--allow-errors`.
A volume that failed its guest for no reason passed both. The injector also lacked five faults that the documents say
are survived.

## Decision

`ErrorChecker` samples the injected faults every 100 ms and never asks the product. A refusal needs faults of two hosts, a
long outage and a recent one. It does not know which hosts hold a volume's copies, so a fault of any two hosts excuses
it. A directed test accepts no such error unless it calls `permit_data_errors()`. The real-process test accepts errors
only from 8 s after the start of a fault that stopped two hosts.

The injector gained hung devices, full storage, unreadable sectors, late calls, `node abandon`, a crash beside a damaged
copy, and 10% of clock drift.

## Proof that the checks can fail

| Mutation | Failed seeds of 200 |
|---|---|
| A host refuses after 2 s instead of 8 s | 4 |
| Late calls have no binding | 15 |
| `node abandon` is left out | 4 |
| Storage is wiped before the images are read | 1 |

## Wrong guesses

- Five of the first 1,000 seeds seemed to refuse a volume after all faults had ended. In each one that was traced, a
  duplicate still had the returning host's registration. That now counts as an outage of the host.
- Seed 1117836 at bdb7162 refused a volume although its mirror was healthy. The guest ran on a duplicate that the injector
  had cut off from all hosts, so both copies were unreachable. The checker had only looked at links between original machines.
- Seed 1304517 at 1107fa5 refused a volume after a restore. One host's labels had become unreadable earlier, and the restore
  faults then crashed every host. They now follow the injector's rule that no host crashes while another is damaged.
- Nodes that "failed to start" were empty ones on a file system without room for a label, or had lost both labels. The
  documents leave both cases to the operator.
- The first run with `--error-interval` failed because the option also consumed the file names.
