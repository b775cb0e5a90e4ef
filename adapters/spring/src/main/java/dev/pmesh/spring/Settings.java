package dev.pmesh.spring;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;

/** The properties under {@code pmesh}. {@code pmesh run} puts the first four in the environment. */
record Settings(
    @Nullable String credentials,
    @Nullable List<String> control,
    @Nullable String kafka,
    @Nullable List<String> postgres,
    @Nullable Map<String, List<URI>> services,
    @Nullable Map<String, List<URI>> outside,
    @Nullable String edge,
    @Nullable String operator,
    @Nullable String database) {

  static Settings of(Environment environment) {
    return Binder.get(environment).bindOrCreate("pmesh", Settings.class);
  }

  static <T> T require(@Nullable T value, String name) {
    if (value == null) {
      throw new IllegalStateException(
          "pmesh." + name + " is not set: set it, or start the service with 'pmesh run'");
    }
    return value;
  }

  /** Stops the start if one of Boot's properties has a value that would not take effect. */
  static void refuse(Environment environment, String name, Predicate<String> works, String cure) {
    String value = Binder.get(environment).bind(name, String.class).orElse(null);
    if (value != null && !works.test(value)) {
      throw new IllegalStateException(name + " would not be used: " + cure);
    }
  }
}
