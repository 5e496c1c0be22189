# A restart made a post forget whom its promotion had gone without
- State: fixed
- Kind: loss
- Case: `operator/final-export-after-a-promotion-lacks-accepted-updates`
- Found by: an independent tester (a model)
- Test: `TestAPostRemembersWhomItsPromotionWentWithout` in `internal/protocol/ledger`

**How it showed.** The power failed at the post and its two witnesses. The spare was promoted, and later restarted. Its status then had no `Unanswered` line, and the record had 30 of 90 updates.

**Cause.** The list was in memory, and for one term. The runbook did not name the line.

**Fix.** The post saves the list, and drops a tablet from it when a later poll hears that one. The runbook's last steps name it. Where a mark got out, [the export fails too](promotion-makes-a-short-export-pass.md).

**What is left.** Where no mark got out, the export passes: the post does not know that anything is missing, and at a large site some tablets are always away.

**Cost.** Past 32 tablets it saves only that there were many, and then lists all that do not answer.
