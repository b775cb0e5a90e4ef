package dev.pmesh.policy.internal.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Declassifier;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * All other owners approve anything. No chain of changes that spares the last one frees her data.
 */
class UnapprovedChainsTest {
  private static final List<String> PURPOSES = List.of("product", "ads", "ads.targeting");
  private static final List<String> CATEGORIES = List.of("hers", "score", "band", "city");
  private static final List<String> PLACES =
      List.of("app", "vendor", "file:/out/*", "file:/out/a/*");
  private static final String FILE = "file:/out/a/copy";
  private static final Choices WITHDRAWN =
      Choices.NONE.with(
          List.of(
              Choice.withdraw("1", "ads.targeting"),
              Choice.withdraw("2", "ads"),
              Choice.withdraw("4", "ads"),
              Choice.withdraw("4", "product")));

  private final Random random = new Random(6);

  /** By section and name. An empty value leaves the entry out. */
  private final Map<String, Supplier<String>> draws = new TreeMap<>();

  UnapprovedChainsTest() {
    for (String name : CATEGORIES) {
      draws.put(
          "categories " + name,
          () ->
              "{owner: %s, allow: %s}"
                  .formatted(name, one("['*']", some(PURPOSES), some(PURPOSES))));
    }
    PLACES.forEach(
        name ->
            draws.put(
                "destinations " + name,
                () -> one("", place("sink"), place("sink"), place("service"))));
    draws.put("destinations app", () -> one("{kind: service, carrier: true}", place("service")));
    for (String name : List.of("first", "second")) {
      draws.put(
          "declassifiers " + name,
          () ->
              one(
                  "",
                  "{by: [app], remove: %s, add: %s, approved_by: %s}"
                      .formatted(some(CATEGORIES), some(CATEGORIES), CATEGORIES)));
    }
    String brief = "{default: opt_out, max_age: 1h}";
    PURPOSES.forEach(
        name ->
            draws.put("consent " + name, () -> one("", "", "", "", "opt_in", "opt_out", brief)));
    draws.put("destinations rows", () -> "{kind: table, carrier: true}");
    draws.put("sources rows", () -> "[hers]");
    draws.put("subjects rows", () -> one("", "id", "none", "aggregates"));
    draws.put("subjects row*", () -> one("", "", "id", "none"));
    draws.put("subjects first", () -> one("", "aggregates"));
    draws.put(
        "combinations ",
        () ->
            one(
                "",
                "",
                "{all_of: [city, %s], deny: [%s]}"
                    .formatted(one("hers", "score", "band"), one("ads", "product"))));
  }

  private String place(String kind) {
    return "{kind: %s, purposes: %s%s}"
        .formatted(
            kind,
            one("[product]", "[ads]", "[ads.targeting]", "[product, ads]"),
            one("", "", "", "", "", ", observe: true", ", stateless: true"));
  }

  private String one(String... values) {
    return values[random.nextInt(values.length)];
  }

  private String some(List<String> names) {
    return names.stream().filter(any -> random.nextInt(3) == 0).toList().toString();
  }

  private static String text(Map<String, String> entries) {
    var text = new StringBuilder("purposes: " + PURPOSES + "\n");
    Set<String> begun = new HashSet<>();
    new TreeMap<>(entries)
        .forEach(
            (key, value) -> {
              String[] at = key.split(" ", 2);
              boolean namesNothing =
                  key.equals("subjects first") && "".equals(entries.get("declassifiers first"));
              if (!value.isEmpty() && !namesNothing) {
                text.append(begun.add(at[0]) ? at[0] + ":\n" : "");
                text.append(at[1].isEmpty() ? "  - " : "  '" + at[1] + "': ")
                    .append(value)
                    .append('\n');
              }
            });
    return text.toString();
  }

  /** Each way out for her data: as it is, declassified, beside a city, or as a file's copy. */
  private static Set<String> flows(Policy version, boolean copied) {
    Consent earlier = version.inForce(version.version(), Choices.NONE).consent();
    Label batch =
        Label.joinAll(
                IntStream.range(1, 10)
                    .mapToObj(member -> version.label(List.of("hers")).about(earlier.of(member)))
                    .toList())
            .portable();
    Policy policy = version.inForce(version.version(), WITHDRAWN);
    Map<String, Label> data = new HashMap<>();
    for (int member = 1; member <= 4; member++) {
      data.put(
          "member " + member, policy.label(List.of("hers")).about(policy.consent().of(member)));
    }
    data.put("a batch from before the withdrawals", batch);
    data.put("that batch in a table", policy.consent().ofAggregates("table:rows", batch));
    data.put("a row", policy.consent().ofSource("table:rows", policy.label(List.of("hers"))));
    if (copied) {
      Destination place = policy.destination(FILE);
      data.put(
          "the copy",
          place.kind() != Kind.SINK
              ? Label.PUBLIC
              : policy.consent().ofUnknownMembers(FILE, policy.label(List.of(), place.purposes())));
    }
    Set<String> flows = new HashSet<>();
    Set<String> asItIs = new HashSet<>();
    data.forEach(
        (what, label) -> {
          for (Label form : forms(policy, label)) {
            Label beside = form.join(policy.label(List.of("city")).about(form.subjects()));
            for (String name : List.of("vendor", "file:/out/b", FILE)) {
              Destination to = policy.destination(name).asExitOf(policy.destination("app"));
              Set<String> ways = new HashSet<>();
              if (to.letsThrough(form)) {
                ways.add(what + " to " + name);
              }
              if (to.letsThrough(beside)) {
                ways.add(what + " to " + name + " beside a city");
              }
              if (!to.letsThrough(policy.label(List.of("city")).about(form.subjects()))
                  && to.letsThrough(form)) {
                ways.add(what + " to " + name + " beside a city, but for the city's own rule");
              }
              flows.addAll(ways);
              if (form.equals(label)) {
                asItIs.addAll(ways);
              }
            }
          }
        });
    // A copy is no more than her data, wherever all of that may go already.
    for (String flow : asItIs) {
      String way = flow.substring(flow.indexOf(" to "));
      if (IntStream.rangeClosed(1, 4).allMatch(n -> asItIs.contains("member " + n + way))) {
        flows.add("the copy" + way);
      }
    }
    return flows;
  }

  private static Set<Label> forms(Policy policy, Label label) {
    Set<Label> forms = new HashSet<>(Set.of(label));
    for (int known = 0; known < forms.size(); ) {
      known = forms.size();
      for (String name : policy.rules().declassifiers().names()) {
        Declassifier step = policy.declassifier(name).orElseThrow();
        forms.addAll(
            forms.stream()
                .map(form -> policy.consent().releasedBy(name, form, step.apply(form)))
                .toList());
      }
    }
    return forms;
  }

  /** An owner who lets some form of her data go anywhere has no say in which places exist. */
  private static boolean restricts(Policy policy) {
    Rules rules = policy.rules();
    Predicate<String> free =
        name ->
            rules.permits(name, "*")
                && rules.combinations().rules().stream()
                    .noneMatch(rule -> rule.allOf().contains(name));
    // Under consent, only a form with no category is free of places.
    return forms(policy, policy.label(List.of("hers"))).stream()
        .noneMatch(
            form -> policy.categories(form).stream().allMatch(free.and(any -> !asks(policy))));
  }

  /** Under consent, even a form with no category keeps its members. */
  private static boolean asks(Policy policy) {
    return !policy.rules().consent().names().isEmpty();
  }

  @Test
  void aChangeToWhatIsNotWeighedNeedsEveryOwner() {
    String text =
        "{purposes: [ads], categories: {hers: {owner: her, allow: %s}}, destinations: {}, consent: {ads: %s}}";
    Policy policy = Policy.EMPTY.next(text.formatted("[ads]", "opt_out"));
    Policy tighter = policy.next(text.formatted("[ads]", "opt_in"));
    assertThat(Approvals.required(policy, tighter)).isEmpty();
    assertThat(Weighed.BY_APPROVALS.fieldsBySection())
        .containsOnlyKeys(policy.rules().byKey().keySet());
    Map<String, Set<String>> fewer = new HashMap<>(Weighed.BY_APPROVALS.fieldsBySection());
    for (Runnable forget :
        List.<Runnable>of(
            () -> fewer.put("consent", Set.of("optIn")), () -> fewer.remove("consent"))) {
      forget.run();
      assertThat(Approvals.required(policy, tighter, new Weighed(fewer))).containsOnlyKeys("her");
      Policy other = policy.next(text.formatted("[]", "opt_out"));
      assertThat(Approvals.required(policy, other, new Weighed(fewer))).isEmpty();
    }
  }

  @Test
  void noChainOfChangesOpensAFlowWithoutItsOwner() {
    List<String> keys = new ArrayList<>(draws.keySet());
    keys.remove("categories hers");
    int applied = 0;
    for (int chain = 0; chain < 600; chain++) {
      Map<String, String> entries = new HashMap<>();
      draws.forEach((key, draw) -> entries.put(key, draw.get()));
      Policy policy = Policy.EMPTY.next(text(entries));
      Destination folder = policy.destination(FILE);
      boolean copied =
          folder.kind() == Kind.SINK
              && !folder.observes()
              && folder.letsThrough(policy.label(List.of("hers")));
      for (int step = 0; step < 15 && (restricts(policy) || asks(policy)); step++) {
        Map<String, String> edited = new HashMap<>(entries);
        String key = keys.get(random.nextInt(keys.size()));
        edited.put(key, draws.get(key).get());
        Policy next = policy.next(text(edited));
        if (!edited.equals(entries) && !Approvals.required(policy, next).containsKey("hers")) {
          Set<String> before = flows(policy, copied);
          boolean anyPlace = key.startsWith("destinations ") && !restricts(policy);
          assertThat(flows(next, copied))
              .as("%s becomes '%s' in\n%s", key, edited.get(key), text(entries))
              .allMatch(
                  flow ->
                      anyPlace
                          || before.contains(flow)
                          || flow.endsWith("own rule")
                          || before.contains(flow + ", but for the city's own rule"));
          entries.putAll(edited);
          policy = next;
          applied++;
        }
      }
    }
    assertThat(applied).isGreaterThan(2_000);
  }
}
