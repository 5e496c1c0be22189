# After a branch, a put's retry replaced a newer version of its file
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAPutThatABranchBroughtBackIsNotPutAgainByItsRetry` in `internal/api/httpapi`

**How it showed.** In 3 of 20 recorded trials on real nodes, one keyed put ended twice in the stream. It happened in two orders:

1. The first manifest was recovered from a branch, and then the retry was taken as new. Every tablet went back to the old file.
2. The winning post accepted the retry, and then recovered the first manifest too. Readers were told of the file twice.

**Cause.** A manifest holds its parts' numbers, so two attempts can differ. [The earlier fix](retried-put-replaces-a-newer-file.md) took them for one only if neither was recovered.

**Fix.** Readers get one manifest for each put in a history. A retry is answered with any manifest under its publisher, recovered or not. A recovered one that follows another is logged as an [echo](../echoes.md).
The checker knew manifests by their bytes, so it could not see this. It now counts them by their put. The simulator had stopped looking for a publisher once it was on three disks, and now goes on for manifests.

**Not taken.** Leaving the second out of the log. A branch's holders look for its very bytes before they delete it, so they would have kept it for good.

**Cost.** Readers get one empty update. If no reader saw an echo's origin, the checker takes the first manifest that was never delivered, which may be another put's.
