package dev.pmesh.sql.ddl;

import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.UntraceableException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What views mean before a table is altered. PostgreSQL binds a view's names when it is made, while
 * its text would be read anew against the altered table.
 */
final class BoundViews {
  private final Analyzer analyzer;
  private final Map<TableDraft, Analysis> before = new LinkedHashMap<>();

  BoundViews(Analyzer analyzer, Collection<TableDraft> relations) {
    this.analyzer = analyzer;
    relations.forEach(view -> read(view).ifPresent(meaning -> before.put(view, meaning)));
  }

  /** Call after the change. A view that a new column would enter is spelled out without it. */
  void keep() {
    before.forEach(
        (view, meaning) -> {
          if (!stillMeans(view, meaning)) {
            view.definition = meaning.render(Rewrite.NONE).text().replace("??", "?");
            if (!stillMeans(view, meaning)) {
              view.unreadable = "what it reads was renamed later: use the output of pg_dump";
            }
          }
        });
  }

  private boolean stillMeans(TableDraft view, Analysis meaning) {
    return read(view).filter(now -> now.columns().equals(meaning.columns())).isPresent();
  }

  private Optional<Analysis> read(TableDraft view) {
    try {
      return Optional.ofNullable(view.definition)
          .filter(query -> !query.isEmpty())
          .map(query -> analyzer.analyze(Script.splitNative(query).get(0).toString()));
    } catch (UntraceableException refusedWhenUsed) {
      return Optional.empty();
    }
  }
}
