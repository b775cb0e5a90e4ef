package dev.pmesh.cli.draft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.UrlEscapers;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.jdbc.Server;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  private static final String TABLES =
      """
      CREATE TABLE members (id int, "firstName" text, contact text, answer text, page int, email_address text);
      INSERT INTO members VALUES (1, 'Ada', 'ada@example.com', 'Buddhist', 3, null);
      CREATE TABLE "odd: #""name" ("a
      b" text, faith text)
      """;

  @TempDir Path dir;

  @Test
  void aDraftIsAPolicyThatKeepsWhatLooksSensitiveFromAds() throws Exception {
    String draft;
    try (Server server = Server.single(new Server(true));
        Connection owner = server.byPassword("pmesh", "shop").getConnection();
        Statement sql = owner.createStatement()) {
      sql.execute(TABLES);
      String url =
          "--url=jdbc:postgresql://127.0.0.1:%d/pmesh?user=shop&password=%s"
              .formatted(
                  server.byPassword("pmesh", "shop").getPortNumbers()[0],
                  UrlEscapers.urlFormParameterEscaper().escape(Server.PASSWORD));
      draft = Pmesh.run(dir, 0, "policy", "init", url, "--service=shop,ads");
    }
    Policy policy = Policy.EMPTY.next(draft.replaceFirst("(\"ads\": .*)\\[product]", "$1[ads]"));

    assertThat(draft).doesNotContain("Ada", "example.com", "Buddhist");
    assertThat(draft).contains("\"table:members\": []  # public: id, page\n");
    assertThat(List.of("firstName", "contact", "answer", "email_address"))
        .flatMap(name -> policy.categories(policy.source("table:members." + name).orElseThrow()))
        .containsExactly("name", "contact", "religion", "contact");
    var faith = policy.source("table:odd: #\"name.faith").orElseThrow();
    assertThat(policy.destination("shop").check(faith)).isEqualTo(Verdict.ALLOW);
    assertThat(policy.destination("ads").check(faith)).isNotEqualTo(Verdict.ALLOW);
  }

  @Test
  void anApiGetsASourceForEachPathAndForFieldsThatLookSensitive() throws Exception {
    Path api =
        Files.writeString(
            dir.resolve("api.yaml"),
            """
            \uFEFFopenapi: 3.1.0
            servers: [{url: "https://{region}.example.com/v1/"}]
            paths:
              /owners:
                get: {parameters: [{$ref: "#/components/parameters/Page"}]}
                post: &withOwner
                  requestBody:
                    content: {application/json: {schema: {$ref: "#/components/schemas/Owner"}}}
                put: *withOwner
              /telephone:
                servers: [{url: old/v0}]
                put: {requestBody: {content: {text/plain: {schema: {type: string}}}}}
              /by/{faith}:
                parameters: [{name: faith, in: path}]
                get: {responses: {"200": {content: {application/json: {schema: {properties: {email: {}}}}}}}}
            components:
              parameters:
                Page: {name: page, in: query}
              schemas:
                Owner:
                  allOf:
                    - properties: {telephone: {type: string}, nickname: {type: string}}
                    - properties: {friends: {type: array, items: {$ref: "#/components/schemas/Owner"}}}
            """
                .replace("\n", "\r\n"));
    String draft = Pmesh.run(dir, 0, "policy", "init", "--openapi=shop=" + api);
    Policy policy = Policy.EMPTY.next(draft);

    assertThat(policy.rules().sources().names())
        .map(name -> name + " " + policy.categories(policy.source(name).orElseThrow()))
        .containsExactlyInAnyOrder(
            "route:shop GET /v1/owners []",
            "route:shop POST /v1/owners []",
            "route:shop PUT /v1/owners []",
            "route:shop /v1/owners#telephone [contact]",
            "route:shop PUT /old/v0/telephone [contact]",
            "route:shop GET /v1/by/{faith} [religion]");
    assertThat(draft)
        .contains(
            "POST /v1/owners\": []  # public: friends, nickname", "PUT /v1/owners\": []  # p");
  }

  @Test
  void aFileThatDescribesNoApiWholeIsRejectedWithTheCause() throws Exception {
    Path api = Files.writeString(dir.resolve("api.json"), "{\"name\": \"a package\"}");
    assertThat(Pmesh.run(dir, 1, "policy", "init", "--openapi=" + api)).contains("has no 'paths'");
    Files.writeString(
        api, "{\n\t\"paths\": {\"\\/a\": {\"post\": {\"requestBody\": {\"$ref\": \"b.json\"}}}}}");
    assertThat(Pmesh.run(dir, 1, "policy", "init", "--openapi=" + api))
        .contains("b.json", "Bundle");
  }

  @Test
  void itNeedsSomethingToRead() {
    assertThat(Pmesh.run(dir, 1, "policy", "init")).contains("--url", "--command-config");
  }
}
