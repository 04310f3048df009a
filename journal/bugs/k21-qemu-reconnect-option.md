# QEMU 10.2 removed the printed `reconnect=` (K21)

Known from the documents and from earlier testing.

## Cause

QEMU 9.2 added `reconnect-ms`, and no spelling works for both 7.2 and 10.2. The CLI cannot know the
hypervisor's version.

## Fix

`attach` and `migrate --to` print both. The JSON output has `qemu_9_2_vhost_user_arguments` beside the
unchanged key.

## Test

`test_attach_prints_a_private_socket_and_libvirt_xml` checks the text. No test runs QEMU 10.2.
