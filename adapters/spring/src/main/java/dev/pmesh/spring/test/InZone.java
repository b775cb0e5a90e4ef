package dev.pmesh.spring.test;

import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs each method of a Spring test, and each of its set-up methods, in a zone of its own. */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Inherited
@ExtendWith(ZoneExtension.class)
public @interface InZone {
  /** A route in the policy's {@code sources}, which gives the zone its first label. */
  String value();
}
