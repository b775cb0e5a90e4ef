# woven-class-loaders-stay

**Found by** an independent tester (a model), at e3e89330.

**How it showed.** A program made 20 class loaders, ran a small class in each, and closed them. All 20 outlasted three full collections. With 87e1fe6a none does.
So a service that reloads plugins or compiles scripts gains classes for good.

**Cause,** from reading the code. `Site` keeps every site in a static array. A `Call` holds the classes of its last receivers strongly, and a `Closure` its wrapper's class.

**Open at first.** No test shows it yet.

## Fixed

A site no longer holds a class of another loader strongly. It was checked with the finder's program, and has no test here.
