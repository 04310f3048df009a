"""Installed as nova/virt/twinblk.py, because Nova loads compute drivers only from nova.virt."""

from twinblk.openstack.nova_driver import TwinblkDriver

__all__ = ["TwinblkDriver"]
