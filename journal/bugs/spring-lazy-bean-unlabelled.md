# spring-lazy-bean-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A `@Lazy` bean read a faith in its constructor, and a later request gave it to ads.

**Cause.** A new object was taken to reach others through a stamped place. Spring's map of singletons has no stamps.

**Fix.** `Making` stamps an object's fields if labelled data was read while reflection, a `@Bean` method, a supplier or a `FactoryBean` made it. It spares sealed values and what the framework passed in. A `ClassValue` is a cache. See [the decision](../objects-made-for-frameworks.md).

**Its cost.** Such a bean's constants have the label too.

**What is left.** A bean that is a bare `String` or number can take no stamp.

**Test.** `PreloadedTest`.
