package dev.pmesh.cli.policy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pmesh.cli.JsonLines;
import dev.pmesh.policy.Declassifier;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the lines of {@code pmesh check}. Whatever is wrong with a line gives a block. */
final class FlowQuestions {
  private final Policy policy;

  FlowQuestions(Policy policy) {
    this.policy = policy;
  }

  JsonNode answer(byte[] line) {
    try {
      JsonNode question = JsonLines.parse(line);
      require(question.isObject(), "the line is not a JSON object");
      Destination to = policy.destination(text(question, "to")).asWritten();
      Label label = declassified(joined(question.path("inputs")), question.path("declassify"));
      if (to.check(label) == Verdict.ALLOW) {
        return write("allow", label, null);
      }
      return write(to.letsThrough(label) ? "observe" : "block", label, to.why(label).text());
    } catch (IllegalArgumentException e) {
      return write("block", null, String.valueOf(e.getMessage()));
    }
  }

  private Label joined(JsonNode inputs) {
    require(inputs.isArray() && !inputs.isEmpty(), "'inputs' must list at least one label");
    return Label.joinAll(inputs.valueStream().map(this::label).toList());
  }

  private Label label(JsonNode input) {
    require(input.isObject(), "an input has no label");
    // A misspelt "purposes" would silently drop a restriction.
    require(
        input.size() == (input.has("purposes") ? 2 : 1),
        "an input has 'categories', may have 'purposes', and has no other key");
    List<String> categories = names(input, "categories");
    return input.hasNonNull("purposes")
        ? policy.label(categories, names(input, "purposes"))
        : policy.label(categories);
  }

  private Label declassified(Label label, JsonNode request) {
    if (request.isMissingNode() || request.isNull()) {
      return label;
    }
    String name = text(request, "name");
    String service = text(request, "by");
    Declassifier declassifier =
        policy
            .declassifier(name)
            .orElseThrow(() -> new IllegalArgumentException("unknown declassifier '" + name + "'"));
    require(declassifier.usableBy(service), service + " may not use " + name);
    return declassifier.apply(label);
  }

  private JsonNode write(String verdict, @Nullable Label label, @Nullable String reason) {
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    answer.put("verdict", verdict);
    if (label == null) {
      answer.putNull("label");
    } else {
      ObjectNode shown = answer.putObject("label");
      policy.categories(label).forEach(shown.putArray("categories")::add);
      policy.purposes(label).ifPresent(names -> names.forEach(shown.putArray("purposes")::add));
    }
    if (reason != null) {
      answer.put("reason", reason);
    }
    return answer;
  }

  private static String text(JsonNode parent, String key) {
    require(parent.path(key).isTextual(), "'" + key + "' must be a name");
    return parent.path(key).asText();
  }

  private static List<String> names(JsonNode parent, String key) {
    JsonNode list = parent.path(key);
    require(
        list.isArray() && list.valueStream().allMatch(JsonNode::isTextual),
        "'" + key + "' must be a list of names");
    return list.valueStream().map(JsonNode::asText).toList();
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
