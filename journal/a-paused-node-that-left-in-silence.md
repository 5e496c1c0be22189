# A paused node that left in silence

Twice a test in `test/system/bridges` failed because its post had gone, with no word in its log. Both tests pause the post with SIGSTOP.

**Wrong guesses.** A process dies with the thread that started it, and one test moves a thread to another network, but that thread outlives the test. A node starts itself again before it prints anything, but 15,713 starts under load all worked.
So did 117 runs of `TestEventsFollowThePostToASpare`, four at a time.

**Cause.** The second time, the post's exit status was 0, and it ended in the second in which the shell that had started the test in the background did. That orphans the test's process group. The kernel then sends SIGHUP and SIGCONT to a stopped
member, and a node takes SIGHUP for a request to stop. A stopped child of a small script got just those two signals, and none if it had a group of its own. The first time left no exit status, so this cause is only likely for it.

**Fix.** Each process that these tests start has a group of its own, as in the audit and the cluster. The product is unchanged.
