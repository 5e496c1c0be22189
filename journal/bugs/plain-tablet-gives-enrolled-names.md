# A plain tablet can give a crew's enrolled name, which may now be another's call sign

- State: open
- Kind: wrong
- Case: what is left of `shift/unanswered-list-names-another-crew` and `trace/sos-after-a-restart-loses-its-call-sign`
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/plain-tablet-gives-enrolled-names.py`

**How it shows.** After a change of call signs, a tablet gave its panel as "tablet-1", which was by then another crew. The rest is by reading.

**Cause.** [Only posts and spares follow the call signs](unanswered-list-names-another-crew.md). A reader [fills one in](sos-after-a-restart-loses-its-call-sign.md) only from what it has read, and [a report that is sent again after a split](sos-loses-its-call-sign-when-the-parts-meet.md) keeps the winning post's label.
