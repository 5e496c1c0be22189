# With subjects, small disks and a damaged post, a site gets 81% of its cut

- State: open
- Kind: promise
- Case: none
- Found by: the campaign's seed 4611686018527392676, one of 4,500 new ones
- Test: `test/open/links/subjects-and-a-damaged-post-miss-the-rate.py`

The load is flat out with 600 subjects, and files at the post have been cut. The trial passes without subjects. It has not been traced.
