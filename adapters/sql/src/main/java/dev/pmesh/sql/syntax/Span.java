package dev.pmesh.sql.syntax;

/** The tokens from one index up to, but not including, another. */
public record Span(int from, int to) {
  public boolean isEmpty() {
    return from >= to;
  }
}
