# `read` called a whole record incomplete, and printed an SOS twice
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestAnUpdateThatBothSidesTookIsNotStrandedWhateverThePostsAdded`

**How it showed.** A boat had a new call sign on the losing side of a split, and sent an SOS there. It sent that again to the winner. With both posts on one stick, `read` exited 1, and printed the SOS once more as `stranded`.

**Cause.** The stick compared whole labels, with what each post had added: a call sign, an order's members or an expiry's grace. The post leaves those out, so it rightly recovered nothing, and no import would ever have ended the complaint.

**Fix.** The stick compares by the post's own rule. It keeps each stranded update's label, and a hash of its bytes.
