# 118: `pub /a /a` published two epochs of one path

- **Found by** model reading of the `pub` command.
- **Symptom.** It started both tracks and exited with 0. By reading, the later epoch superseded the earlier, with the same frames.
- **Cause.** The paths were not compared.
- **Fix.** A repeated path is a usage error.
- **Test.** `input::pub_refuses_a_track_that_is_listed_twice`, which failed before.
