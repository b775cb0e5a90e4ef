package dev.pmesh.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A piece of SQL for the PostgreSQL JDBC driver.
 *
 * @param text with a {@code ?} for each parameter
 * @param parameters what to bind to each {@code ?}, in order: from 1 up the caller's parameters,
 *     which may repeat; negative numbers are free for whoever rewrites the statement
 */
public record Sql(String text, List<Integer> parameters) {
  public Sql {
    parameters = List.copyOf(parameters);
  }

  public static Sql of(String text, Integer... parameters) {
    return new Sql(text, List.of(parameters));
  }

  /** Joins pieces, each of which is an {@code Sql} or a {@code String} with no parameters. */
  public static Sql concat(Object... pieces) {
    Builder sql = builder();
    for (Object piece : pieces) {
      sql.add(piece instanceof Sql nested ? nested : of((String) piece));
    }
    return sql.build();
  }

  public static String quote(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Concatenates pieces, keeping their parameters in step. */
  public static final class Builder {
    private final StringBuilder text = new StringBuilder();
    private final List<Integer> parameters = new ArrayList<>();

    private final Map<Integer, Integer> sharedAt = new HashMap<>();

    private Builder() {}

    public Builder add(String plain) {
      text.append(plain);
      return this;
    }

    public Builder add(Sql piece) {
      text.append(piece.text);
      parameters.addAll(piece.parameters);
      return this;
    }

    /**
     * Adds a parameter, or refers to it by the driver's number if this method has added it before.
     * So no parameter may be put in front of what is built.
     */
    public Builder addShared(int number) {
      Integer position = sharedAt.putIfAbsent(number, parameters.size() + 1);
      return position == null ? add(of("?", number)) : add("$" + position);
    }

    public Builder join(String separator, List<Sql> pieces) {
      for (int i = 0; i < pieces.size(); i++) {
        add(i == 0 ? "" : separator).add(pieces.get(i));
      }
      return this;
    }

    public Sql build() {
      return new Sql(text.toString(), parameters);
    }
  }
}
