# A revoked tablet's false answer kept a post with a whole log waiting
- State: fixed
- Kind: hang
- Case: `operator/revoked-liar-keeps-the-post-waiting`
- Found by: an independent tester (a model)
- Test: `TestAFalseAnswerHoldsUpThePostOnlyUntilItsVoterIsRevoked` in `internal/protocol/ledger`

**How it showed.** A stolen tablet with a lengthened log answered a restarted post, while another tablet was off. After the liar was revoked, the post still said `waiting for promote`, across restarts.

**Cause.** One answer's unproved length was saved as a doubt, with no record of whose word it was. A revoked tablet's answer also stayed in the poll, and counted towards the two that are needed.

**Fix.** The record names the tablets that claimed more, and the doubt lasts while one of them is not revoked. A mark, a term or a signed packet still makes it last until a term opens. A revocation removes that tablet's answer.

**An option that lost.** The tester proposed to keep an unproved doubt in memory only. The answer may be true, and a post that restarted after its giver had left would then use numbers again.

**What is left.** The length that an imported stick claims is still believed for good.

**Cost.** None. `ledger.state` gains a list of at most eight numbers.
