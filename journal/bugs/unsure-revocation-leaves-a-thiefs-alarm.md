# A thief's alarm stayed in ATAK if his term was only in doubt
- State: fixed
- Kind: wrong
- Case: `unsure-revocation-leaves-a-thiefs-alarm`
- Found by: an independent tester (a model)
- Test: `TestANoticeSaysWhetherItsCursorsUpdateIsWithheld` in `internal/protocol/ledger`

**How it showed.** A stolen post was revoked at a tablet that was out of touch, and the word came while its branch was being recovered. The rest was withheld, but the notice had no `void`. ATAK kept the false emergency.

**Cause.** The notice told whether the term was void, and a term in doubt is not. [The rule that I had deleted](full-card-cancels-a-true-alarm.md) had hidden that from `cot-out`. The map had always had it.

**Fix.** The notice goes by whether the cursor's update is withheld, by the limit that the rescue itself uses.

**Cost.** None.
