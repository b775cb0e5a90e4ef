package dev.pmesh.weaver.meters;

import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.exits.Literals;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.caches.Ledger;
import dev.pmesh.weaver.heap.DirectCall;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/** Keeps the label of a Micrometer meter whose name or tags the application has computed. */
@AutoService(Weaving.class)
public final class Meters implements Weaving {
  private static final String MICROMETER = "io.micrometer.";
  private static final String REGISTRY = MICROMETER + "core.instrument.MeterRegistry";
  private static final String PROMETHEUS = MICROMETER + "prometheusmetrics.PrometheusMeterRegistry";
  private static final String BINDERS = MICROMETER + "core.instrument.binder.";
  private static final String ORIGIN = "a meter";

  /** A client's tags that repeat the address that it was given, in which there may be data. */
  private static final Set<String> ADDRESSES = Set.of("uri", "url", "path");

  private static final Set<String> LISTS = Set.of("getMeters", "forEachMeter");

  static final Members ID = new Members("getId");
  private static final Members CONTEXT = new Members("getContext");
  private static final Members NAME = new Members("getName");
  private static final Members DESCRIPTION = new Members("getDescription");
  private static final Members UNIT = new Members("getBaseUnit");
  private static final Members TAGS = new Members("getTags");
  private static final Members PARENT = new Members("syntheticAssociation");
  private static final Members KEY = new Members("getKey");
  private static final Members VALUE = new Members("getValue");

  /** For each of Prometheus's registries, the labels of its meters' names and tags, by name. */
  private static final Map<Object, Map<Object, Label>> TAGGED = new MapMaker().weakKeys().makeMap();

  private static final ThreadLocal<@Nullable Label> BEING_ADDED = new ThreadLocal<>();

  @Override
  public void declare(Weaver weaver) {
    // These apply the filters to the id of a meter that is about to be made.
    weaver.advise(REGISTRY, namedOneOf("mapId", "getMappedId"), Register.class);
    weaver.advise(REGISTRY, named("getMeters"), GetAll.class);
    weaver.advise(REGISTRY, named("forEachMeter"), ForEach.class);
    weaver.advise(PROMETHEUS, named("applyToCollector"), Collect.class);
    weaver.advise(Scrapes.COLLECTOR, nameStartsWith("add"), AddChild.class);
  }

  /** The call of woven code that is for the meter with this id, if there is one. */
  static @Nullable DirectCall callFor(Object id) {
    DirectCall call = DirectCall.current();
    if (call == null) {
      return null;
    }
    String type = call.receiver().getClass().getName();
    Object named =
        type.endsWith(".SimpleObservation")
            ? CONTEXT.of(call.receiver())
            : type.startsWith(MICROMETER) && type.endsWith("Timer") ? ID.of(call.receiver()) : id;
    return Objects.equals(NAME.of(named), NAME.of(id)) ? call : null;
  }

  /** A publisher has no zone, and gets the other meters. To refuse it would lose them all. */
  private static boolean show(Object meters, Object meter) {
    Ledger ledger = Ledger.find(meters);
    Label label = ledger == null ? Label.PUBLIC : ledger.labelOf(ID.of(meter), null);
    Mark amounts = Mark.find(meter);
    // A zone gains this when it reads the numbers, which a listing does not.
    if (amounts != null && !Custody.current().hasZone()) {
      label = label.join(amounts.settle());
    }
    // Data may have chosen among literals. Those are shown to a scrape, with no number.
    DirectCall call = DirectCall.current();
    if (call != null && LISTS.contains(call.name())) {
      Mark.take(ID.of(meter), ORIGIN);
    }
    return Label.PUBLIC.covers(label)
        || (Custody.current().hasZone() && !isForABinder() && Custody.gain(label, ORIGIN))
        || !withholds();
  }

  /** A process on trial keeps all its meters, as dashboards and alerts rest on them. */
  static boolean withholds() {
    return Running.trial() == null;
  }

  /** A binder looks for its own meters, in whichever request first uses its client. */
  private static boolean isForABinder() {
    return Callers.walk(
        frames ->
            frames
                .takeWhile(frame -> !Callers.isOfTheApplicationItself(frame))
                .anyMatch(frame -> frame.getClassName().startsWith(BINDERS)));
  }

  static final class Register {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object registry,
        @Advice.FieldValue("meterMap") Map<?, ?> meters,
        @Advice.Argument(0) Object given,
        @Advice.Return Object id) {
      Ledger ledger = Ledger.find(meters);
      Label label = labelOf(given, ledger);
      if (!Label.PUBLIC.covers(label)) {
        ledger = Ledger.open(meters);
        if (isPrometheus(registry.getClass())) {
          TAGGED
              .computeIfAbsent(registry, first -> new ConcurrentHashMap<>())
              .merge(NAME.of(id), label, Label::join);
        }
      }
      DirectCall call = callFor(given);
      if (call != null && !label.covers(call.label())) {
        Mark.of(id).join(call.label());
      }
      if (ledger != null) {
        ledger.record(id, id, label, true);
      }
    }

    private static boolean isPrometheus(@Nullable Class<?> type) {
      return type != null
          && (type.getName().equals(PROMETHEUS) || isPrometheus(type.getSuperclass()));
    }

    private static Label labelOf(Object id, @Nullable Ledger ledger) {
      // Such as the gauge of a timer's percentile.
      Object parent = PARENT.of(id);
      if (parent != null) {
        return ledger == null ? Label.PUBLIC : ledger.labelOf(parent, null);
      }
      DirectCall call = callFor(id);
      Label held = call == null ? Custody.held() : call.label();
      if (Label.PUBLIC.covers(held)) {
        return held;
      }
      List<String> words = call == null ? addresses(id) : words(id);
      // A reactive client times a call on another thread than its caller's.
      return !words.isEmpty() && !Literals.areOfCallers(words) ? held : Label.PUBLIC;
    }

    private static List<String> addresses(Object id) {
      return ((List<?>) TAGS.of(id))
          .stream()
              .filter(
                  tag ->
                      ADDRESSES.contains(String.valueOf(KEY.of(tag)))
                          && !String.valueOf(NAME.of(id)).contains("server"))
              .map(tag -> String.valueOf(VALUE.of(tag)))
              .filter(address -> address.contains("/") && !UriTemplates.isFixed(address))
              .toList();
    }

    private static List<String> words(Object id) {
      return Stream.concat(
              Stream.of(NAME.of(id), DESCRIPTION.of(id), UNIT.of(id)).filter(Objects::nonNull),
              ((List<?>) TAGS.of(id))
                  .stream().flatMap(tag -> Stream.of(KEY.of(tag), VALUE.of(tag))))
          .map(String::valueOf)
          .toList();
    }
  }

  static final class GetAll {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static List<?> exit(@Advice.FieldValue("meterMap") Object meters, @Advice.Return List<?> all) {
      return all.stream().filter(meter -> show(meters, meter)).toList();
    }
  }

  static final class ForEach {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static Consumer<Object> enter(
        @Advice.FieldValue("meterMap") Object meters, @Advice.Argument(0) Consumer<Object> action) {
      return meter -> {
        if (show(meters, meter)) {
          action.accept(meter);
        }
      };
    }
  }

  /**
   * Prometheus keeps its own list of the meters, in a collector for each name. That gets their
   * labels, so that a scrape can leave it out.
   */
  static final class Collect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object registry, @Advice.Argument(0) Object id) {
      BEING_ADDED.set(TAGGED.getOrDefault(registry, Map.of()).get(NAME.of(id)));
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit() {
      BEING_ADDED.remove();
    }
  }

  static final class AddChild {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object collector) {
      Label label = BEING_ADDED.get();
      if (label != null) {
        Mark.of(collector).join(label);
      }
    }
  }

  /** Whoever reads a meter, or all those of a registry, gains its label. */
  static final class Scrape {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object registry) {
      Label label = Mark.lacking(registry);
      if (label != null && !Custody.gain(label, ORIGIN)) {
        throw new RefusedException(
            RefusedException.Reason.NO_ZONE, "it read a meter whose tag or amount has a label");
      }
    }
  }
}
