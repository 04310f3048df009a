# Dead partners kept a drained host from mirroring

Found by an independent tester (a model). The script is `dead_partners_hide_drained_mirror.py`. The managers
offered drained hosts only to an owner with fewer than four partners, dead or alive.

That mechanism [was removed](k13-drained-last-mirror.md), so writes wait for `node undrain` in every such
case. The volume's `problem` now names that command. `DrainedLastMirrorTest` has the expected failure.
