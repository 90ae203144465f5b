# 580: a client's drain takes another encoder's broadcast off air (open)

- **Found by:** an independent model tester (fixes of the gateway).
- **Symptom:** One `moq` process imported a broadcast and exported another, on a gateway that drained. The next gateway published the exported one as a later source, all its viewers got a retraction, and their `moq export ts` exited with 1. 4 of 4 runs showed it, and 3 of 3 before the fix of bug 574.
- **Cause:** The client announces what it has from the old gateway to the new one. A gateway recognizes only its own hop id (bug 574).
- **Not tried:** Refusing a route whose first hop the gateway itself announces for that name, or hop ids that the gateways of a mesh recognize.
- **Test:** `e2e/cases/run.sh 580` is expected to fail.
