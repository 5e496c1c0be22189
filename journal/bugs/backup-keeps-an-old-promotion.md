# A backup of a spare kept a promotion that had been used
- State: fixed
- Kind: wrong
- Case: `operator/backup-keeps-an-old-promotion`
- Found by: an independent tester (a model)
- Test: `TestABackupOfACandidateDoesNotOpenATermAgain` in `internal/protocol/ledger/election`

**How it showed.** A spare was backed up after `promote`, while it waited for tablets. It later accepted 120 updates. Restored beside two stale tablets, it accepted with no `promote`, and gave out number 21.

**Cause.** A promotion overrides every doubt, and a restore did not end it. A node that had never led also had no anchor to show a restore.

**Fix.** A node makes its anchor as it begins to poll. A folder that is found restored forgets its promotion. The same now catches a backup of a new post that was still waiting for its first tablets.

**Cost.** A spare whose files are moved while it waits must be promoted again. A new post that was started once and then copied waits for every tablet, or for `promote`.
