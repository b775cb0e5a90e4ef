# child-input-keeps-first-label

**Found by** an independent tester (a model).

**How it showed.** A child's input was a public file. A faith was appended after the start, and the child's output took it to ads.

**Cause.** The file's label was read once, at the start.

**Fix.** A file in a listed place is fed through a pipe, and each piece is checked against the command. The pipe ends only once the child has emptied it, so the child still sees what was appended meanwhile.
The child holds any other file itself, and each read of its output asks for that file's label again, in case the policy has come to list it.
To relay every input was rejected: public children could no longer seek in it, and one that outlives the service would get only a part.

**Its price.** A child cannot seek in a listed file on its input, and its input ends early if the service dies.

**What is left.** If a file's place is listed only after the start, the child itself reads what is appended with no check. If such a file is moved, its output misses the label too.

**Test.** `ChildrenTest`.
