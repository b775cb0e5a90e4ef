package dev.pmesh.sql.syntax;

import java.util.regex.Pattern;

/**
 * Statements run with only the built-in schema on the search path, but names in them mean what they
 * would with {@code public} after it.
 */
public final class PublicPath {
  /** The server makes its collations from the locales of the system and of ICU. */
  private static final Pattern BUILT_IN_COLLATION =
      Pattern.compile("C|C\\..*|POSIX|default|unicode|ucs_basic|pg_.*|[a-z]{2,3}_[A-Z].*|.*-x-icu");

  /** A number, a name with a schema, and a built-in name stay. */
  private static final String QUALIFIED =
      "CASE WHEN n ~ '^[0-9-]+$|^(\"[^\"]*\"|[^\".])*[.]' THEN n"
          + " WHEN to_%1$s(n) IS NULL THEN 'public.' || n ELSE n END";

  private PublicPath() {}

  /**
   * Has an expression that names a relation or a type give the object itself.
   *
   * @param kind {@code regclass} or {@code regtype}
   */
  public static void lookUp(Template template, Span name, String kind) {
    wrap(template, name, ("%1$sin(textout(" + QUALIFIED + ")) AS %1$s").formatted(kind));
  }

  /** The same, for a function that takes the name as text. */
  public static void qualify(Template template, Span name, String kind) {
    wrap(template, name, QUALIFIED.formatted(kind));
  }

  static boolean isBuiltInCollation(String name) {
    return BUILT_IN_COLLATION.matcher(name).matches();
  }

  private static void wrap(Template template, Span name, String value) {
    template.surround(name, "(SELECT " + value + " FROM (SELECT (", ")::text) given (n))");
  }
}
