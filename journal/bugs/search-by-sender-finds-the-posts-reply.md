# `read --sender` gave the post's replies to a renamed crew as that crew's own
- State: fixed
- Kind: wrong
- Case: give a tablet a call sign, reply to its SOS, and search an export for that call sign
- Found by: an independent tester (a model)
- Test: `TestThePostsReplyToACrewIsNotFoundAsThatCrews`

A reply's label had just begun to carry its addressee's call sign, in the field that a report uses for its sender's. The search now reads the label as it is shown, which has no such call sign.
