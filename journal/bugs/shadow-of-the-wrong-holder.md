# shadow-of-the-wrong-holder

**How it showed.** After a class's field updater had been used, a reflected write to its static field lost its label or threw a `ClassCastException`. After one `Field.set` on an object of the wrong class, later ones lost theirs. Found by an independent tester (a model).

**Cause.** A site remembers the shadow's offset from its first holder. Reflection's sites were given holders of other classes too, and so read and wrote those at that offset.

**Fix.** Static fields have sites of their own, and a write that is about to fail is not stamped. The tests are in `ShadowsTest`.
