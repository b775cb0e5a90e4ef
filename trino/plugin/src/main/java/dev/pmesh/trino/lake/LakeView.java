package dev.pmesh.trino.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.trino.query.Source;
import dev.pmesh.trino.query.Taint;
import dev.pmesh.trino.query.Whose;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A view. Its text has the label of the client that wrote it, and its tables count by themselves.
 */
record LakeView(String name, Map<String, Type> types, Taint text) implements Source {
  /** Its key in the ledger, so that a new text starts with no label. */
  static String id(String name, ConnectorViewDefinition view) {
    return "view-" + Hashing.sha256().hashString(name + "\n" + view.getOriginalSql(), UTF_8);
  }

  @Override
  public List<String> columns() {
    return List.copyOf(types.keySet());
  }

  @Override
  public @Nullable Type type(String column) {
    return types.get(column);
  }

  /** Trino does not always say which of a view's columns are read. */
  @Override
  public Taint rows() {
    return Taint.joinAll(
        Lists.asList(
            text,
            Taint.ofSource(name),
            types.keySet().stream()
                .map(column -> Taint.ofSource(name + "." + column))
                .toArray(Taint[]::new)));
  }

  @Override
  public Taint column(String column) {
    return Taint.NONE;
  }

  @Override
  public Taint whole() {
    return rows();
  }

  @Override
  public Whose whose(Policy policy, Label read) {
    return new Whose(null, policy.consent().ofSource(name, read).subjects());
  }

  @Override
  public Set<String> unlisted(Policy policy) {
    return Set.of();
  }

  @Override
  public boolean isStore() {
    return false;
  }
}
