package dev.pmesh.sql;

/** A statement was refused, because it is wrong or because what it touches cannot be told. */
public final class UntraceableException extends RuntimeException {
  private final String sqlState;

  private UntraceableException(String sqlState, String message) {
    super(message);
    this.sqlState = sqlState;
  }

  public static UntraceableException unsupported(String what) {
    // Not 0A000, "feature not supported", on which HikariCP throws the connection away.
    return new UntraceableException("42000", what + " cannot be traced");
  }

  public static UntraceableException syntax(String message) {
    return new UntraceableException("42601", message);
  }

  public static UntraceableException unknownTable(String name) {
    return new UntraceableException("42P01", "relation \"" + name + "\" does not exist");
  }

  public static UntraceableException unknownColumn(String name) {
    return new UntraceableException("42703", "column \"" + name + "\" does not exist");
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

  /** The code that PostgreSQL has for this kind of error. */
  public String sqlState() {
    return sqlState;
  }
}
