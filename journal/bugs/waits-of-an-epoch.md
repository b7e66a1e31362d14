# The manual's waits ended long before an epoch of an hour

**Found by** a tester of the operator's tools. With the default epochs, `schedule wait` and `key rotate --wait` gave up after 120 s. Repeating the rotation made one more key, and was refused.

**Cause.** The manual did not name that timeout, and nothing said how to go on waiting.

**Fix.** The manual gives the timeout to use. Once the key is registered, the command says that `key register --wait` takes the wait up again.

**Weighed and dropped.** Letting a second `key rotate` wait for the first one's key. If that key was stolen, the command would report a rotation and leave the thief's key in place.

**Test.** `the_wait_for_a_rotation_names_a_way_to_take_it_up_again_that_makes_no_key`.
