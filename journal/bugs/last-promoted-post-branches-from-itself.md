# A post that was promoted last renumbers its own updates when a split heals
- State: open
- Kind: wrong
- Case: seeds 43011987 and 43015170
- Found by: the campaign
- Test: `test/open/links/last-promoted-post-branches-from-itself.py`

**How it shows.** A spare is promoted on one side of a split, and the post is then promoted on the other, and accepts several hundred updates. At the heal it opens a term that forks before those, and recovers them under new numbers.
The checker says that `prefix` is broken, since no promotion lies between that post's two terms.

**What is known.** With [that one rule](K38.md) switched off in a trial build, both seeds keep every promise. So each reader had its notice, and each update came once. The second seed also fails at 84a17ed, and the first does not.
It is not traced whether the post had to branch, and the checker's rule is too strict, or could have gone on from its own log.

**Why it is open.** It was found after the last change to the product, and no fix was tried. The checker was given no excuse.
