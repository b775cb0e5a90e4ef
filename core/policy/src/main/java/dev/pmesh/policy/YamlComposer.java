package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.events.SequenceStartEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.parser.Parser;
import org.snakeyaml.engine.v2.parser.ParserImpl;
import org.snakeyaml.engine.v2.scanner.StreamReader;

/** Builds a small tree from the YAML parser's events, with limits on depth and on aliases. */
final class YamlComposer {
  private static final int MAX_DEPTH = 16;

  /** Aliases count as what they stand for, so they buy no more work than the longest text. */
  private static final int MAX_VALUES = Policy.MAX_TEXT_LENGTH / 2;

  private static final Set<String> NULLS = Set.of("", "~", "null", "Null", "NULL");

  private record Anchored(YamlNode node, long values) {}

  private final Parser parser;
  private final Map<Anchor, Anchored> anchors = new HashMap<>();
  private final Map<String, String> words = new HashMap<>();
  private long values;

  private YamlComposer(Parser parser) {
    this.parser = parser;
  }

  static YamlNode compose(String text) {
    if (text.length() > Policy.MAX_TEXT_LENGTH) {
      throw new PolicyException(1, "the policy has over " + Policy.MAX_TEXT_LENGTH + " characters");
    }
    LoadSettings settings =
        LoadSettings.builder()
            // Each refill copies the token so far, which would make a long one quadratic.
            .setBufferSize(text.length() + 1)
            .setCodePointLimit(Integer.MAX_VALUE)
            .build();
    var reader = new StreamReader(settings, text);
    try {
      return new YamlComposer(new ParserImpl(settings, reader)).document();
    } catch (MarkedYamlEngineException e) {
      throw invalid(lineOf(e.getProblemMark()), e.getProblem());
    } catch (ReaderException e) {
      long breaks = text.codePoints().limit(e.getPosition()).filter(c -> c == '\n').count();
      throw invalid((int) breaks + 1, e.getMessage());
    } catch (YamlEngineException | NumberFormatException e) {
      // The scanner lets the second one out for an escape that is too large to be a character.
      throw invalid(reader.getLine() + 1, e.getMessage());
    }
  }

  private YamlNode document() {
    parser.next(); // The stream's start.
    if (parser.next().getEventId() == Event.ID.StreamEnd) {
      throw new PolicyException(1, "the policy is empty");
    }
    YamlNode root = node(0);
    parser.next(); // The document's end.
    if (!parser.checkEvent(Event.ID.StreamEnd)) {
      throw new PolicyException(
          lineOf(parser.next().getStartMark()), "a policy is one YAML document");
    }
    return root;
  }

  private YamlNode node(int depth) {
    NodeEvent event = (NodeEvent) parser.next();
    int line = lineOf(event.getStartMark());
    if (depth > MAX_DEPTH) {
      throw new PolicyException(line, "the policy is nested too deeply");
    }
    if (event instanceof AliasEvent alias) {
      return aliased(alias.getAlias(), line);
    }
    long before = values++;
    YamlNode node;
    if (event instanceof ScalarEvent scalar) {
      node =
          scalar.isPlain() && NULLS.contains(scalar.getValue())
              ? new YamlNode.Null(line)
              : new YamlNode.Scalar(
                  line,
                  event.getStartMark().map(Mark::getColumn).orElse(0),
                  words.computeIfAbsent(scalar.getValue(), Function.identity()));
    } else if (event instanceof SequenceStartEvent) {
      node = new YamlNode.Sequence(line, children(depth));
    } else {
      node = new YamlNode.Mapping(line, children(depth));
    }
    event.getAnchor().ifPresent(anchor -> anchors.put(anchor, new Anchored(node, values - before)));
    return node;
  }

  private List<YamlNode> children(int depth) {
    List<YamlNode> children = new ArrayList<>();
    while (!(parser.peekEvent() instanceof CollectionEndEvent)) {
      children.add(node(depth + 1));
    }
    parser.next();
    return List.copyOf(children);
  }

  private YamlNode aliased(Anchor anchor, int line) {
    Anchored target = anchors.get(anchor);
    if (target == null) {
      throw invalid(line, "no anchor " + Names.quote(anchor.getValue()) + " is complete by here");
    }
    values += target.values();
    if (values > MAX_VALUES) {
      throw new PolicyException(line, "aliases expand to over " + MAX_VALUES + " values");
    }
    return target.node();
  }

  private static PolicyException invalid(int line, @Nullable String cause) {
    return new PolicyException(line, "not valid YAML: " + cause);
  }

  private static int lineOf(Optional<Mark> mark) {
    return mark.map(Mark::getLine).orElse(0) + 1;
  }
}
