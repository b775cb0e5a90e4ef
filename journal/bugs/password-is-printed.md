# password-is-printed

**Found by** an independent tester (a model).

**How it showed.** A database's URL that was given with no option, or the wrong one, was printed with its password.

**Cause.** The parser's errors quote arguments, and the driver logs an address that it cannot read.

**Fix.** Every error that ends a command is masked, and an address that looks like a URL is refused before the driver sees it.

**Cost.** The rest of a line after `password=` is hidden too.

**Test.** `PasswordsTest`.
