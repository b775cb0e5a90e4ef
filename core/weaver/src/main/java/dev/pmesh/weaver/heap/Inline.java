package dev.pmesh.weaver.heap;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Has the JIT copy a fast path into each barrier. {@link Linkage} puts the JDK's in its place. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@interface Inline {}
