# console-old-preview, console-false-undo

**Found by** an independent tester (a model), in a browser.

**How they showed.** A green "would block 0 more" stayed beside a stricter text. Applying the editor's own text from the command line gave "This candidate would undo it".

**Cause.** A preview was tied to no text, and the editor was compared only with the version that it began as.

**Fix.** A preview, or one still on its way, is dropped when the text or the version changes. An editor that holds the newest version's text follows it. It costs nothing.

**Test.** `PolicyPageTest.aPreviewGoesWithItsTextAndTheEditorFollowsItsOwnTextWhenThatIsApplied`. On the old page it fails at the preview, so its second half was not seen to fail.
