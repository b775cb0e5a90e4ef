# agent-breaks-class-with-ternary

**Found by** an independent tester (a model).

**How it showed.** `if (x == null) x = new ArrayList<>(large ? 1000 : 10)` on a static field made its class fail to load, with `ClassFormatError`.

**Cause.** A frame names an unconstructed object by the label before its `NEW`, and two weavers put code between the two.

**Fix.** `Code.write` points each such frame at its `NEW` again. So no weaver need know of the rule.

**Its cost.** One more pass over each woven method.

**Test.** `WovenClassesTest`. `ClassPathTest` gives all barriers to every class on the tests' class path, and has the JVM verify it. Before the fix, that broke a class each of Tomcat, Spring and the enforcer.
