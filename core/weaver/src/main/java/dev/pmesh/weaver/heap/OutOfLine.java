package dev.pmesh.weaver.heap;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Keeps the JIT from copying a slow path into every barrier. {@link Linkage} puts the JDK's {@code
 * DontInline} in its place, which only the JDK's own loader may use.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@interface OutOfLine {}
