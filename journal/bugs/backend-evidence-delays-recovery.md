# Slow storage delayed recovery in proportion to the dirty regions

Found by a second independent tester (a model). The script is `backend_evidence_delays_recovery.py`. It has the
cause, fix and test of [this bug](scattered-dirty-blocks-delay-recovery.md). That covers its `--slow`
variant. Its default case, with paused storage nodes, waits on purpose until they answer.
