package dev.pmesh.policy;

/** A named rule, with the line and column at which its name starts. Columns count from 0. */
record Entry<R extends Rule>(String name, R rule, int line, int column) {
  Entry<R> movedBy(int lines) {
    return lines == 0 ? this : new Entry<>(name, rule, line + lines, column);
  }
}
