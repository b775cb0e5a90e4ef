package dev.pmesh.cli.draft;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/** A method and path of an OpenAPI file, with the names of all that its requests may have. */
record Operation(String method, String path, Set<String> fields) {
  private static final List<String> METHODS =
      List.of("get", "head", "post", "put", "patch", "delete", "options", "trace", "query");

  static List<Operation> allIn(Path file) throws IOException {
    JsonNode api = read(file);
    checkArgument(api.path("paths").isObject(), "%s has no 'paths', so it is not OpenAPI", file);
    List<Operation> operations = new ArrayList<>();
    for (var path : api.path("paths").properties()) {
      JsonNode item = path.getValue();
      item = item.has("$ref") ? target(api, item.path("$ref").asText()) : item;
      for (String method : path.getKey().startsWith("/") ? METHODS : List.<String>of()) {
        if (item.has(method)) {
          Fields fields = new Fields(api, new TreeSet<>(), new HashSet<>());
          fields.addFrom(item.path("parameters"));
          fields.addFrom(item.path(method).path("parameters"));
          fields.addFrom(item.path(method).path("requestBody"));
          JsonNode body = item.path(method).path("requestBody");
          if (!body.isMissingNode() && !fields.hasProperties(body)) {
            // A bare value is named only by its path.
            fields.names().add("the body of " + path.getKey());
          }
          operations.add(
              new Operation(
                  method.toUpperCase(Locale.ROOT),
                  base(item.path(method), item, api) + path.getKey(),
                  fields.names()));
        }
      }
    }
    return operations;
  }

  /** The path of the first server of the innermost level that has any. */
  private static String base(JsonNode operation, JsonNode item, JsonNode api) {
    String url =
        Stream.of(operation, item, api)
            .map(level -> level.at("/servers/0/url"))
            .filter(JsonNode::isTextual)
            .findFirst()
            .orElse(api.path("basePath"))
            .asText("");
    return ("/" + url.replaceFirst("^[^/]*//[^/]*", ""))
        .replaceAll("/+", "/")
        .replaceFirst("/$", "");
  }

  private static JsonNode read(Path file) throws IOException {
    ObjectMapper json = new ObjectMapper();
    try (InputStream in = Files.newInputStream(file)) {
      if (file.toString().toLowerCase(Locale.ROOT).endsWith(".json")) {
        return json.readTree(in);
      }
      var settings = LoadSettings.builder().setLabel(file.toString()).setCodePointLimit(64 << 20);
      return json.valueToTree(new Load(settings.build()).loadFromInputStream(in));
    } catch (YamlEngineException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static JsonNode target(JsonNode api, String reference) {
    JsonNode found = reference.startsWith("#/") ? api.at(reference.substring(1)) : null;
    checkArgument(
        found != null && !found.isMissingNode(),
        "the reference %s is to nothing in the same file. Bundle the description into one file",
        reference);
    return found;
  }

  private record Fields(JsonNode api, Set<String> names, Set<String> followed) {
    boolean hasProperties(JsonNode body) {
      Fields own = new Fields(api, new TreeSet<>(), new HashSet<>());
      own.addFrom(body);
      return !own.names.isEmpty();
    }

    void addFrom(JsonNode node) {
      if (node.path("$ref").isTextual() && followed.add(node.path("$ref").asText())) {
        addFrom(target(api, node.path("$ref").asText()));
      }
      if (node.path("in").isTextual() && node.path("name").isTextual()) {
        names.add(node.path("name").asText());
      }
      node.path("properties").fieldNames().forEachRemaining(names::add);
      node.forEach(this::addFrom);
    }
  }
}
