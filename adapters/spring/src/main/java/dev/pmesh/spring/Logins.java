package dev.pmesh.spring;

import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;

/** How the application logs in to its database: by its own URL, or else by a mesh certificate. */
record Logins(Environment environment) {
  static final String PREFIX = "spring.datasource.";
  private static final String DRIVERS = PREFIX + "hikari.data-source-properties";

  PGSimpleDataSource ofService(Credentials credentials) {
    return byUrl().orElseGet(() -> configured(byCertificate(credentials)));
  }

  Optional<PGSimpleDataSource> byUrl() {
    return property(PREFIX + "url").map(url -> at(url, PREFIX));
  }

  /** Whether a tool, such as {@code spring.flyway.}, has a login of its own beside the URL's. */
  boolean hasOwn(String tool) {
    return byUrl().isPresent()
        && (property(tool + "url").isPresent() || property(tool + "user").isPresent());
  }

  /**
   * The login for a migration tool.
   *
   * @param off the setting that switches it off
   */
  PGSimpleDataSource ofOperator(String tool, String off) {
    Optional<PGSimpleDataSource> own = byUrl();
    if (own.isPresent()) {
      PGSimpleDataSource source =
          property(tool + "url").map(url -> at(url, tool)).orElseGet(own::get);
      property(tool + "user").ifPresent(source::setUser);
      property(tool + "password").ifPresent(source::setPassword);
      return source;
    }
    String folder = Settings.of(environment).operator();
    if (folder == null) {
      throw new IllegalStateException(
          "a migration cannot run through the guard: set pmesh.operator to the folder of"
              + " an operator's certificate, or migrate in a step of its own and set "
              + tool
              + off);
    }
    return byCertificate(Credentials.load(Path.of(folder)));
  }

  private PGSimpleDataSource byCertificate(Credentials credentials) {
    return Postgres.dataSource(
        Settings.require(Settings.of(environment).postgres(), "postgres"), credentials);
  }

  /** As with the driver alone, what the URL says counts above other settings. */
  private PGSimpleDataSource at(String url, String prefix) {
    PGSimpleDataSource source = configured(new PGSimpleDataSource());
    property(PREFIX + "username").ifPresent(source::setUser);
    try {
      Postgres.setUrl(source, url);
    } catch (IllegalArgumentException e) {
      throw new IllegalStateException(prefix + "url would not be used: " + e.getMessage(), e);
    }
    return source;
  }

  private PGSimpleDataSource configured(PGSimpleDataSource driver) {
    // The pool passes these on only to a data source that it makes itself.
    Binder.get(environment)
        .bind(DRIVERS, Bindable.mapOf(String.class, String.class))
        .ifBound(all -> all.forEach((name, value) -> set(driver, name, value)));
    property(PREFIX + "password").ifPresent(driver::setPassword);
    return driver;
  }

  private static void set(PGSimpleDataSource driver, String name, String value) {
    try {
      driver.setProperty(name, value);
    } catch (SQLException unknown) {
      throw new IllegalStateException(
          DRIVERS + "." + name + " is no setting of PostgreSQL's driver", unknown);
    }
  }

  private Optional<String> property(String name) {
    return Optional.ofNullable(Binder.get(environment).bind(name, String.class).orElse(null))
        .filter(value -> !value.isEmpty());
  }
}
