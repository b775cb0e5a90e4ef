package dev.pmesh.sql;

/** A statement was refused, because it is wrong or because what it touches cannot be told. */
public final class UntraceableException extends RuntimeException {
  private static final String PURE =
      "if it depends on its arguments alone, list it under pure_functions in the policy";

  private final String sqlState;
  private final boolean unparsed;

  private UntraceableException(String sqlState, String message) {
    this(sqlState, message, false);
  }

  private UntraceableException(String sqlState, String message, boolean unparsed) {
    super(message);
    this.unparsed = unparsed;
    this.sqlState = sqlState;
  }

  public static UntraceableException unsupported(String what) {
    // Not 0A000, "feature not supported", on which HikariCP throws the connection away.
    return new UntraceableException("42000", what + " cannot be traced");
  }

  /** The same, with what to do instead. */
  public static UntraceableException unsupported(String what, String cure) {
    return new UntraceableException("42000", what + " cannot be traced: " + cure);
  }

  /**
   * For a function that the vocabulary lacks, and that something other than the statement calls.
   */
  public static UntraceableException impure(String function, String caller) {
    return unsupported("function " + function, caller + " calls it; " + PURE);
  }

  public static UntraceableException impure(String function) {
    return unsupported("function " + function, PURE);
  }

  public static UntraceableException syntax(String message) {
    return new UntraceableException("42601", message);
  }

  /** A syntax error by the analyzer's grammar, which knows fewer forms than PostgreSQL's. */
  public static UntraceableException grammar(String message) {
    return new UntraceableException("42601", message, true);
  }

  public static UntraceableException unknownTable(String name) {
    return new UntraceableException("42P01", "relation \"" + name + "\" does not exist");
  }

  public static UntraceableException unknownColumn(String name) {
    return new UntraceableException("42703", "column \"" + name + "\" does not exist");
  }

  /** For a column that is missing where the analysis took {@code unnest} to give just one. */
  public static UntraceableException unnestedFields(String what) {
    return unsupported(
        what,
        "if unnest or another function gives a composite or a tsvector here, name all its columns, as in AS u (a, b)");
  }

  public static UntraceableException unknownPosition(String number) {
    return new UntraceableException("42P10", "position " + number + " is not in the select list");
  }

  public static UntraceableException ambiguous(String name) {
    return new UntraceableException("42702", "reference \"" + name + "\" is ambiguous");
  }

  public static UntraceableException tooLarge(String what, int limit) {
    return new UntraceableException("54001", "the limit on " + what + " is " + limit);
  }

  /** Whether the statement may yet be valid, in a form that the analyzer cannot parse. */
  public boolean isUnparsed() {
    return unparsed;
  }

  /** The refusal of an {@linkplain #isUnparsed unparsed} statement that the server can parse. */
  public UntraceableException ofValidSql() {
    return unsupported(String.valueOf(getMessage()).replace("syntax error", "the form of SQL"));
  }

  /** The same cause, in the definition of a view, whose syntax is not the caller's mistake. */
  public UntraceableException inView(String view) {
    UntraceableException cause = unparsed ? ofValidSql() : this;
    String message = String.valueOf(cause.getMessage());
    return message.startsWith("in view ")
        ? cause
        : new UntraceableException(cause.sqlState, "in view " + view + ", " + message);
  }

  /** The code that PostgreSQL has for this kind of error. */
  public String sqlState() {
    return sqlState;
  }
}
