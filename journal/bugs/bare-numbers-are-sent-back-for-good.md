# Bare numbers were sent back to a promotion for good
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestABareNumberIsServedOnceNothingCanHaveBeenStranded` in `internal/protocol/ledger`

**How it showed.** A spare was promoted in a power cut. All members came back with nothing stranded, yet 300 updates later `after=319` at another tablet got a `branch` notice to 10.

**Cause.** [A number beyond a forced fork gets the notice](bare-number-crosses-to-the-promoted-side-unwarned.md) until there is word of the other side. A post that crashed never says where its marks ended, and with nothing stranded no other word comes.

**Fix.** The post signs that word, 5 s after it has heard from all who could hold a branch and has none left to recover. It is a repayment of no packets, which the last release passes on and ignores. A former post that stays away does not hold it up, if its witnesses have answered. The former post cannot sign it, since its saved mark may be behind.

**What it cost.** One fact for each such promotion. Until then each node sends back a number that it has given to nobody, once. That lasts while a member stays away unrevoked, or while the post is of the last release. It lasts for good once a former post and two others are revoked, as those may have had a branch.
