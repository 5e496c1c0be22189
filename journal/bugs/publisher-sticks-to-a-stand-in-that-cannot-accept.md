# A publisher stayed with a stand-in that could not accept, though the post could
- State: fixed
- Kind: hang
- Case: `takeover/publisher-sticks-to-a-stand-in-that-cannot-accept`
- Found by: an independent tester (a model)
- Test: `TestAPostThatAcceptsIsPreferredToALaterOneThatIsStuck`

**How it showed.** In a split, a spare had the role and the post went on too. One of the spare's two tablets was then switched off. `publish --node POST,SPARE --urgent` offered an order only to the refusing spare, and exited with 1 after 61 s.

**Cause.** The publisher preferred the higher term, whether or not it accepted.

**A wrong guess.** Once only `promote` could give two posts, this was called fixed, and the wait was said to be meant. [Restaged](../restaged-cases.md) with `promote`, it failed as on 89f110f.

**Fix.** A later post that does not accept yields to an earlier one that does, once it has run and had the role for 10 s. Before that it is probably opening its term, and the earlier one has yet to notice.

**Cost.** What the earlier post takes is a branch, and comes back under other numbers. [The publisher's counter](late-update-replaces-its-publishers-newer-one.md) keeps its values in order.
