package dev.pmesh.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cli.JsonLines;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.ddl.DdlCatalog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExplanationsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE profiles (id bigint PRIMARY KEY, religion text, city text);
      CREATE VIEW quakers AS SELECT id FROM profiles WHERE religion = 'quaker';
      """;

  @Test
  void answersEachLineAndSurvivesBadOnes() throws IOException {
    String lines =
        """
        \uFEFF{"id": "a", "sql": "SELECT count(*) FROM quakers;"}\r

        {"id": 2, "sql": "SELECT leak(id) FROM profiles"}
        {"id": 3}
        {"id": 4, "sql": "SELECT count(*) FROM profiles"}
        nonsense""";
    List<String> answers = explain(null, lines);
    assertThat(answers)
        .hasSize(5)
        .startsWith(
            "{'id':'a','tables':['profiles'],'columns':['profiles.id','profiles.religion']}",
            "{'id':2,'refused':'function leak cannot be traced: if it depends on its arguments alone, list it under pure_functions in the policy'}",
            "{'id':3,'refused':''sql' must be a string'}",
            "{'id':4,'tables':['profiles'],'columns':[]}");
    assertThat(answers.get(4)).startsWith("{'id':null,'refused':'the line is not JSON");
  }

  @Test
  void showsWhereEachCategoryEnters() throws IOException {
    Policy policy =
        Policy.EMPTY.next(
            """
            purposes: [product]
            categories:
              profile: {owner: product, allow: ["*"]}
              profile.religion: {owner: privacy, allow: []}
            destinations: {profiles: {kind: table, carrier: true}}
            sources: {profiles: [profile], profiles.religion: [profile.religion], quakers.id: [profile]}
            """);
    assertThat(
            explain(policy, "{\"id\": 1, \"sql\": \"SELECT id FROM profiles ORDER BY religion\"}")
                .get(0))
        .endsWith(
            "'categories':{'profile':[{'source':'profiles','through':'from'}],"
                + "'profile.religion':[{'source':'profiles.religion','through':'order by'}]}}");
    assertThat(explain(policy, "{\"sql\": \"SELECT count(*) FROM quakers\"}").get(0))
        .contains("{'source':'quakers.id','through':'from'}");
  }

  private static List<String> explain(Policy policy, String lines) throws IOException {
    var out = new StringWriter();
    var explanations = new Explanations(new Analyzer(DdlCatalog.parse(SCHEMA)), policy);
    JsonLines.answer(
        new ByteArrayInputStream(lines.getBytes(UTF_8)),
        new PrintWriter(out),
        explanations::answer);
    return out.toString().replace('"', '\'').lines().toList();
  }
}
