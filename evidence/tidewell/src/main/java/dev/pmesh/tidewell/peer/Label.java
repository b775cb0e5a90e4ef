package dev.pmesh.tidewell.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.wire.Truths;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.baggage.propagation.W3CBaggagePropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Some categories, as an access expression that asks for them all, and as the baggage header that
 * carries it. Labels repeat, so each is parsed and encoded once.
 */
final class Label {
  static final String HEADER = "baggage";
  static final Label EMPTY = new Label(ImmutableSortedSet.of());

  private static final String ENTRY = "label";
  private static final int REMEMBERED = 10_000;
  private static final LoadingCache<String, Label> BY_EXPRESSION = remembering(Label::split);
  private static final LoadingCache<String, Label> BY_HEADER = remembering(Label::extract);
  private static final LoadingCache<List<String>, Label> BY_NAMES = remembering(Label::sorted);
  private static final LoadingCache<Pair, Label> JOINS =
      remembering(pair -> join(List.of(pair.one, pair.other)));

  private record Pair(Label one, Label other) {}

  private final ImmutableSortedSet<String> categories;
  private final String expression;
  private volatile @Nullable Header header;
  private volatile @Nullable Provenance belief;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Header(String text, byte[] bytes) {}

  private Label(ImmutableSortedSet<String> categories) {
    this.categories = categories;
    this.expression = String.join("&", categories);
  }

  static <K, V> LoadingCache<K, V> remembering(Function<K, V> work) {
    return Caffeine.newBuilder().maximumSize(REMEMBERED).executor(Runnable::run).build(work::apply);
  }

  static Label of(List<String> categories) {
    return BY_NAMES.get(categories);
  }

  /** A workload's names need no quotes in an expression. */
  private static Label sorted(Iterable<String> categories) {
    Label made = new Label(ImmutableSortedSet.copyOf(categories));
    return BY_EXPRESSION.get(made.expression, unseen -> made);
  }

  static Label parse(String expression) {
    return BY_EXPRESSION.get(expression);
  }

  /** What arrives without baggage has no categories. */
  static Label fromHeader(@Nullable String header) {
    return header == null ? EMPTY : BY_HEADER.get(header);
  }

  private static Label split(String expression) {
    return new Label(
        ImmutableSortedSet.copyOf(Splitter.on('&').omitEmptyStrings().split(expression)));
  }

  private static Label extract(String header) {
    Context context =
        W3CBaggagePropagator.getInstance().extract(Context.root(), header, new OneHeader());
    String expression = Baggage.fromContext(context).getEntryValue(ENTRY);
    return expression == null ? EMPTY : parse(expression);
  }

  static Label join(Collection<Label> labels) {
    return labels.size() == 1
        ? labels.iterator().next()
        : sorted(Iterables.concat(Iterables.transform(labels, Label::categories)));
  }

  Label join(Label other) {
    if (categories.isEmpty() || expression.equals(other.expression)) {
      return other;
    }
    return JOINS.get(new Pair(this, other));
  }

  /** The label in the checker's terms, kept so that the checker's work is no cost of the peer. */
  Provenance belief(Truths truths) {
    Provenance known = belief;
    if (known == null) {
      known = truths.of(categories);
      belief = known;
    }
    return known;
  }

  Set<String> categories() {
    return categories;
  }

  String expression() {
    return expression;
  }

  String headerText() {
    return header().text;
  }

  byte[] headerBytes() {
    return header().bytes;
  }

  private Header header() {
    Header known = header;
    if (known == null) {
      List<String> written = new ArrayList<>();
      Context context = Context.root().with(Baggage.builder().put(ENTRY, expression).build());
      W3CBaggagePropagator.getInstance()
          .inject(context, written, (carrier, key, value) -> written.add(value));
      if (written.isEmpty()) {
        // The propagator drops such an entry without a word, which would be a leak.
        throw new IllegalStateException("the label is too long for baggage");
      }
      known = new Header(written.get(0), written.get(0).getBytes(US_ASCII));
      header = known;
    }
    return known;
  }

  private static final class OneHeader implements TextMapGetter<String> {
    @Override
    @SuppressWarnings("deprecation") // Still abstract.
    public Iterable<String> keys(String header) {
      return List.of(HEADER);
    }

    @Override
    public @Nullable String get(@Nullable String header, String key) {
      return header;
    }
  }
}
