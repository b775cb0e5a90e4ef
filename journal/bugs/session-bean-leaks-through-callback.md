# session-bean-leaks-through-callback

**Found by** an independent tester (a model), on the fix for [saved sessions](http-sessions-saved-unchecked.md).

**How it showed.** A public request made a `@SessionScope` bean with a destroy method, and a later one stored a faith in it. The faith reached the file of saved sessions, and the log at logout.

**Cause.** Spring keeps the bean in a second attribute, for its destruction, and sets only the first anew after each request.

**Fix.** `SessionLabels` joins a bean's label into that of its callback. Two attributes of the application's own that share an object deep inside are [K13](K13.md).

**Cost.** None.

**Test.** `ListenersTest.springsCallbackForABeanHasTheBeansLabel`. It was not run without the fix, but the finder's script was, and passes now.
