package dev.pmesh.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.pmesh.cli.JsonLines;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.UntraceableException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Answers the lines of {@code pmesh sql explain}. Whatever is wrong with a line refuses it. */
final class Explanations {
  private final Analyzer analyzer;
  private final @Nullable Policy policy;

  /** By bare name. The database is not known, so those of every database count. */
  private final ListMultimap<String, String> sources = ArrayListMultimap.create();

  /** A table or column that the policy may label, and how the statement comes to touch it. */
  private record Entry(String source, String through) {}

  Explanations(Analyzer analyzer, @Nullable Policy policy) {
    this.analyzer = analyzer;
    this.policy = policy;
    for (String source : policy == null ? List.<String>of() : policy.rules().sources().names()) {
      Qualifier kind = Qualifier.of(source);
      if (kind.equals(Qualifier.NONE) || kind.kind() == Kind.TABLE) {
        sources.put(Qualifier.bare(source), source);
      }
    }
  }

  @Nullable JsonNode answer(byte[] line) {
    ObjectNode answer = JsonNodeFactory.instance.objectNode().putNull("id");
    try {
      JsonNode question = JsonLines.parse(line);
      if (question.isMissingNode()) {
        return null;
      }
      answer.set("id", question.get("id"));
      if (!question.path("sql").isTextual()) {
        return answer.put("refused", "'sql' must be a string");
      }
      Analysis analysis = analyzer.analyze(question.path("sql").asText());
      analysis.tables().forEach(answer.putArray("tables")::add);
      analysis.columns().forEach(answer.putArray("columns")::add);
      if (policy != null) {
        answer.set("categories", categories(policy, analysis));
      }
      return answer;
    } catch (IllegalArgumentException | UntraceableException e) {
      return answer.put("refused", e.getMessage());
    }
  }

  private ObjectNode categories(Policy policy, Analysis analysis) {
    ObjectNode categories = JsonNodeFactory.instance.objectNode();
    for (Entry entry : entries(analysis)) {
      for (String category :
          policy.source(entry.source).map(policy::categories).orElse(List.of())) {
        ArrayNode places = categories.withArrayProperty(category);
        places.addObject().put("source", entry.source).put("through", entry.through);
      }
    }
    return categories;
  }

  private List<Entry> entries(Analysis analysis) {
    List<Entry> entries = new ArrayList<>();
    for (Relation view : analysis.views()) {
      // As in the guard, the sources of all its columns count, whichever are read.
      sources.keySet().stream()
          .filter(name -> Names.within(name, view.displayName()))
          .forEach(name -> entries.add(new Entry(name, "from")));
    }
    for (Scan scan : analysis.scans()) {
      String table = scan.table().displayName();
      entries.add(new Entry(table, "from"));
      scan.uses()
          .forEach(
              (column, clauses) ->
                  clauses.forEach(
                      clause -> entries.add(new Entry(table + "." + column, words(clause)))));
    }
    if (analysis.write() != null) {
      String table = analysis.write().table().displayName();
      entries.add(new Entry(table, "write"));
      analysis.write().columns().forEach(c -> entries.add(new Entry(table + "." + c, "write")));
    }
    return entries.stream()
        .flatMap(bare -> sources.get(bare.source).stream().map(s -> new Entry(s, bare.through)))
        .distinct()
        .sorted(Comparator.comparing(Entry::source))
        .toList();
  }

  private static String words(Scan.Clause clause) {
    return clause.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
