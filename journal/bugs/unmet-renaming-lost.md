# unmet-renaming-lost

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A column was renamed to a name that has a source, and an earlier dump was restored before anything had met the renaming. Its values were read without that source.

**Cause.** The renaming was known nowhere but in the catalog that the restore replaced.

## Given up

The roots reject a source for a column that no enrolment has registered, and registering a name records its renaming first. `OwnersCommandsTest` shows the rejection. So this takes a source with `absent: true`, or a database that was enrolled from Java with no registry.

Now take two worlds with that policy and that dump. In one, `city` was renamed to `parish` and the dump restored. In the other nothing was migrated, and the dump restored. Database, roots and audit are the same in both, so any rule treats them alike.
Refusing both only asks an operator what the policy could have said, by giving the old name its source. No read ever had the stricter label, since a read would have met the renaming.

**Test.** `OpenAdoptionBugsTest.aDumpGetsTheSourcesOfALaterNameThatNothingHasMet`, expected to fail.
