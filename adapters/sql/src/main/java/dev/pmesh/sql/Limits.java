package dev.pmesh.sql;

/** Past any of these a statement is refused, with SQLSTATE 54001. */
public final class Limits {
  public static final int CHARACTERS = 4 << 20;

  /** Tokens in a statement and in the views that it reads, each time that it reads them. */
  public static final int TOKENS = 200_000;

  /** Parentheses, brackets and CASE inside one another. */
  public static final int NESTING = 150;

  /** Operators in one expression, not counting what is in parentheses. */
  public static final int OPERATORS = 1_000;

  /** Queries and views inside one another. */
  public static final int QUERY_DEPTH = 64;

  /** Tables, views and subqueries in all FROM clauses together. */
  public static final int INPUTS = 1_000;

  /** Result columns of one query, as in PostgreSQL. */
  public static final int COLUMNS = 1_664;

  /** Parameters of one statement, as in PostgreSQL. */
  public static final int PARAMETERS = 65_535;

  private Limits() {}
}
