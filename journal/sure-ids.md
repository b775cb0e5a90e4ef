# Which texts name a member

**The problem.** Under `opt_out`, a mangled id is a member who has never chosen. Testers withdrew `1.2345678E7`, and sent `zoÃ©` and `42, 42` in headers. Each interface had its own list of bad forms, or none.

| Option | Outcome |
| --- | --- |
| Longer lists of bad forms | Each tester found another form |
| Only integers and UUIDs | Members with text ids, which the manual allows, could no longer withdraw |
| The policy declares its kind of id | Not built. It is exact, but policies that declare nothing still need a rule |
| **One list of what an id may hold, in `Ids`** | Choices are refused, and data has unknown members, by the same test |

A word must be in NFKC. That also catches all UTF-8 that was read as ISO-8859-1: the only letters that its later bytes give are `ª`, `µ` and `º`, and NFKC changes those.
Numbers in other notations and words such as `null` are still listed, since they are made of the same characters as ids.

**What is left.** A well-formed word that is not her id, such as `user-42` for 42, names another member. Only a declared kind could tell. A text column's value is taken as it is.
