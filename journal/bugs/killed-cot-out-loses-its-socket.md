# A killed `cot-out` loses the events that are still in its socket, or in their first sync
- State: open
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

CoT has no acknowledgement, so ATAK does not send them again. The crew gets no word that they have reached the post.

It has no fix yet.
