# Slow watchers of the state killed a node
- State: fixed
- Kind: crash
- Case: `programs/many-watchers-of-the-state-kill-a-node`
- Found by: a tester (a model)
- Test: `TestNoNumberOfStalledWatchersKeepsMoreThanIsLent`, `TestAWatcherHasItsWholeViewOrKnowsThatItIsGone`, `TestAReaderOfAllTheStateQueuesWithReadersOfHistory`

**How it showed.** 400 watchers that read 200 KB a second each, of 100,000 subjects, took a tablet from 46 MB past its 768 MB.

**Cause.** A watcher that had fallen behind listed the subjects of both its views, and kept those views alive for as long as it took.

**Fix.** It steps through both views with no list. Views are lent, and the table takes some back once they may cost over 128 MiB. The case now peaks at 121 MB. The test of every route then showed that 500 fast readers of the state could keep a node from its links for a minute, so they now queue with readers of history. See [the design](../memory-for-clients.md).

**What it cost.** A watcher whose view is taken back gets `reset` and starts again. A reader of one copy gets an error instead.
