# Setting a book ended a working term that the post could not follow with another
- State: fixed
- Kind: hang
- Case: `posts/book-set-stops-a-post-that-could-go-on`
- Found by: a tester (a model)
- Test: `TestSettingABookCostsAWorkingPostAMomentAtMost` in `internal/protocol/ledger`

**How it showed.** A second after its spare and a tablet had left, a post that was still accepting was given a book. It then waited for `promote`, and took no order for 55 s.

**Cause.** Two witnesses keep a term going, but a poll needs all but one of the panel. The post checked only the first, and resigned.

**Fix.** It goes on accepting until all but one of its panel have echoed a beat that is later than the command, and only then drains and reopens. After 10 s without that it keeps its book, and the command says why.

**What it cost.** The command takes up to a second longer. Two members that are lost between their last echo and the poll, which is 2 s at most, can still stop the post until one returns.
