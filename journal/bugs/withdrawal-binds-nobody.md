# withdrawal-binds-nobody

**Found by** an independent tester (a model).

**How it showed.** An import of `0399`, `777.0` and `1.23457E+11`, as spreadsheets save ids, was acknowledged, and member 399 still reached ads. So did a record with the text key `12345678` in a topic listed as `key:long`. Of two columns named `choice`, the first counted.

**Cause.** Each was taken for another member's id: the first as texts, and the key as a binary number, since it has eight bytes.

**Fix.** The commands refuse a formatted number without `--text-ids`, and a column that is named twice. A binary key that is all digits is of both members. To read `007` as 7 would let one member's grant or erasure hit another.

**What is left.** Services and the admin API take an id as it is given. [A later fix](ids-spelt-otherwise.md) does read `007` as 7.

**Test.** `ConsentCommandsTest` and `MembersRecordsTest.digitsThatPassForABinaryNumberAreStillHers`.
