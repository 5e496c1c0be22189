# A spare that `rsync -rc` has put back can take over beside a working post, and use numbers again
- State: fixed
- Kind: wrong
- Case: `order2/spare-restored-by-checksum-uses-numbers-again`
- Found by: an independent tester (a model)
- Test: `TestASpareThatIsPutBackFromAnImageDoesNotTakeOverBesideItsPost` in `internal/protocol/ledger`

**How it shows.** It takes several faults (three of the panel out of reach; the spare is restored with `rsync -rc --delete`, and joins them). The tester saw this: with no `promote`, the spare opened a sure term and gave out number 2, while the post was accepting and had reached 11. 89f110f has it too. The fixed entry rsync-restored-tablet-votes-for-what-it-forgot.md admits `rsync -rc` for a tablet's vote, but the manual's Limits do not, and here one spare's folder is enough.

**Cause.** That restore changes none of the times by which a copy is noticed. It erases the spare's record that the post had left its panel.

**Fix.** A takeover no longer depends on noticing a copy. A spare or member of the panel that has started counts only once a working post has [briefed it](../trusting-a-folder.md). Otherwise the spare needs the answers of every member but the post and one other.
`TestAMemberThatIsPutBackFromAnImageDoesNotVoteForWhatItForgot` shows the same for a tablet.

**Cost.** If the spare, or two of the panel, restart while the post is dead, and two other tablets are off, the site waits for one of those or for `promote`. Each such restart floods one message, and an answer is a byte longer.
