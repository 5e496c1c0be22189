# A tablet that stays 45 s beside a lone spare gets two branch notices, and an order three times

- State: open
- Kind: wrong
- Case: what is left of `remains/lone-spare-gives-a-passing-tablet-two-branches`
- Found by: a tester (a model)
- Test: `test/open/remains/lone-spare-gives-a-passing-tablet-two-branches.py`. The part that is fixed has `TestAVisitToALoneSpareTakesNothingFromATabletsReader` and `TestATabletThatStaysWithALoneSpareSharesItsUpdatesWithinAMinute`

**How it showed.** A replaced post was alone, and had renumbered its branch. A tablet left the working post, stayed beside that one for 30 s, and came back. Its reader had two notices, and one order three times. A plain `subscribe` would have stopped at the first.

**Cause.** A node gave its post 15 s to outbid a lone term, and counted them even while it had no way to tell that post.

**Mended for a visit.** Those 15 s now run only while the node has a link to somebody other than the lone post. With that link alone it holds out for 45 s, and time with no link does not count at all. The case passes.
A plain wait of 45 s was tried first. It lost, since a whole site whose post had died then waited that long too (`TestALoneSpareWhosePostHasDiedServesTheSiteAndWaitsForAPromotion`).

**What it cost.** A tablet that stays with the lone post, and with nobody else, gets that post's updates 30 s later.

**What is left.** A longer stay, or 15 s in the company of another tablet. Each side holds accepted updates that `eventual` owes the other within 60 s, and only a shared term can number both. So no wait can spare a stay of a minute.
