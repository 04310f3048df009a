# Commands misread unconverted records

**Found by** an independent tester (a model; part: upgrade), with `commands_misread_unconverted_records`. `volume
flatten` said that an unconverted clone depends on no volume, `volume create --image` said that an intact image was
deleted, and `volume check` described a backend that no longer exists.

**Cause.** Each command had to remember to call `require_converted_root`, and these did not.

**Fix.** `read_named_volume` and `read_image` wait by default. The four commands that need no root (`show`, `update`,
`detach` and `schedule list`) opt out with `read_named_record`.

**Cost.** `volume rename` and `schedule set` also wait for the volume's root.

**Test.** `test_commands_wait_for_the_conversion_of_their_objects`.
