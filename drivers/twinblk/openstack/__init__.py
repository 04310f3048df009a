"""The Cinder and Nova drivers. See docs/guide/openstack.md."""

# The key of Nova's connector that names the twinblk host on its machine.
HOST_KEY = "twinblk_host"
PROTOCOL = "twinblk"
