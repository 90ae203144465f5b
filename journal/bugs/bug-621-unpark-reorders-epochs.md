# Bug 621: `UNPARK` reordered the epochs of a path

Found by an independent model tester (core).

**Symptom.** After a 3.5 s break, 15 to 60 of 200 retained clips were skipped.

**Cause.** A later epoch's `ANNOUNCE` was written at once, and the earlier epoch's `UNPARK` at the end of the slice. A parked route also did not start the sort of its path.

**Fix.** Parked epochs are sorted too, and the `UNPARK` of a path with several epochs is written at once, in its own message.

**Test.** `parked_epoch_precedes_the_later_epoch_of_its_path`, which was not run without the fix.
