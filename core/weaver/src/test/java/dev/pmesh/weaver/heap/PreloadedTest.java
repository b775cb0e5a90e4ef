package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import io.grpc.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;

/** Data that is loaded in no zone, by an initialiser, or for an object that a framework keeps. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class PreloadedTest extends PlacesFixture {
  /** Its callers cannot be seen to reach a scope. */
  private static Supplier<String> repository;

  private static MeshFixture fixture;

  private static final class Repository implements Supplier<String> {
    @Override
    public String get() {
      try (Scope job = fixture.enforcer.enter("home")) {
        return fixture.readReligion();
      }
    }
  }

  @BeforeEach
  void connect() {
    fixture = this;
    repository = new Repository();
  }

  private static final class Constants {
    static final String TOWN = "York".repeat(2);
    static final String FAITH = repository.get();
  }

  static final class Directory {
    private final String town;
    private final String faith;

    Directory(String town) {
      this.town = town;
      this.faith = repository.get();
    }

    Directory(String town, String faith) {
      this.town = town;
      this.faith = faith;
    }

    String town() {
      return town;
    }

    String faith() {
      return faith;
    }
  }

  @Test
  void aStaticField() throws Exception {
    Class.forName(Constants.class.getName());
    assertRaises(() -> assertThat(Constants.FAITH).isEqualTo("a faith"));
    assertDoesNotRaise(() -> assertThat(Constants.TOWN).isNotEmpty());
  }

  @Test
  void anObjectThatOnlyAServerKeeps() throws Exception {
    // A context is plumbing, and so has no stamp.
    Context.Key<Directory> service = Context.key("service");
    Step serve = () -> service.get().faith();
    Context harmless = Context.ROOT.withValue(service, new Directory("York", "none"));
    Context before = harmless.attach();
    assertDoesNotRaise(serve);
    Context loaded = Context.ROOT.withValue(service, new Directory("York"));
    loaded.attach();
    try {
      assertRaises(serve);
    } finally {
      loaded.detach(before);
    }
  }

  @Test
  void aMemoizerAndAMapThatLoadInNoZone() throws Exception {
    Supplier<String> memo = Suppliers.memoize(repository::get);
    Map<String, String> faiths = new ConcurrentHashMap<>(Map.of("bob", "none"));
    Step ofMemo = () -> assertThat(memo.get()).isEqualTo("a faith");
    Step ofAnn = () -> assertThat(faiths.get("ann")).isEqualTo("a faith");
    Step ofBob = () -> assertThat(faiths.get("bob")).isEqualTo("none");
    onForeignThread(memo::get);
    onForeignThread(() -> faiths.computeIfAbsent("ann", key -> repository.get()));
    assertRaises(ofMemo);
    assertRaises(ofAnn);
    assertDoesNotRaise(ofBob);
  }

  @Test
  void anObjectThatAFrameworkMakesInARequest() throws Exception {
    ClassValue<String> faiths =
        new ClassValue<>() {
          @Override
          protected String computeValue(Class<?> type) {
            return type == String.class ? readReligion() : "none";
          }
        };
    request(() -> List.of(faiths.get(String.class), faiths.get(Long.class)));
    assertRaises(() -> assertThat(faiths.get(String.class)).isEqualTo("a faith"));
    assertDoesNotRaise(() -> assertThat(faiths.get(Long.class)).isEqualTo("none"));
  }

  static final class Beans {
    @Bean
    @Lazy
    Directory made() {
      return new Directory("York", repository.get());
    }

    @Bean
    @Lazy
    Map<String, String> faiths() {
      return Map.of("ann", repository.get());
    }

    @Bean
    @Lazy
    Directory harmless() {
      return new Directory("York", "none");
    }
  }

  static final class Vault {
    final Sealed<String> faith;
    final int limit;

    Vault() {
      try (Scope job = fixture.enforcer.enter("home")) {
        faith = Sealed.of(fixture.readReligion());
      }
      limit = 10;
    }
  }

  private void assertLabelsItsBeans(boolean inARequest) throws Exception {
    try (var beans = new AnnotationConfigApplicationContext()) {
      beans.register(Beans.class, Vault.class);
      beans.registerBean(
          "constructed",
          Directory.class,
          bean -> {
            bean.setLazyInit(true);
            bean.getConstructorArgumentValues().addGenericArgumentValue("York");
          });
      beans.refresh();
      Step create =
          () -> List.of("constructed", "made", "faiths", "harmless").forEach(beans::getBean);
      if (inARequest) {
        request(create);
      } else {
        create.run();
      }
      assertRaises(() -> beans.getBean("constructed", Directory.class).faith());
      assertDoesNotRaise(() -> beans.getBean("constructed", Directory.class).town());
      assertRaises(() -> beans.getBean("made", Directory.class).faith());
      assertRaises(() -> assertThat(((Map<?, ?>) beans.getBean("faiths")).get("ann")).isNotNull());
      assertDoesNotRaise(() -> beans.getBean("harmless", Directory.class).faith());
      assertDoesNotRaise(() -> assertThat(beans.getBean(Vault.class).limit).isEqualTo(10));
    }
  }

  @Test
  void beansThatAreMadeAtTheStart() throws Exception {
    assertLabelsItsBeans(false);
  }

  @Test
  void lazyBeans() throws Exception {
    assertLabelsItsBeans(true);
  }

  private static final Context.Key<String> SEGMENT = Context.keyWithDefault("segment", "none");

  private static String segmentOf(Map<String, String> segments, String member) {
    return segments.computeIfAbsent(member, absent -> SEGMENT.get());
  }

  @Test
  void aValueFromTheRequestsContext() throws Exception {
    Map<String, String> segments = new ConcurrentHashMap<>();
    request(() -> segmentOf(segments, "bob"));
    request(
        () ->
            Context.current()
                .withValue(SEGMENT, readReligion())
                .run(() -> segmentOf(segments, "ann")));
    assertRaises(() -> assertThat(segmentOf(segments, "ann")).isEqualTo("a faith"));
    assertDoesNotRaise(() -> segmentOf(segments, "bob"));
  }

  record Report(List<String> searches) {}

  @Test
  void aThreadInNoZoneKeepsWhatASerialiserReadForIt() throws Exception {
    Report report = new Report(new ArrayList<>());
    Report harmless = new Report(new ArrayList<>(List.of("tea")));
    ObjectMapper json = new ObjectMapper();
    request(() -> report.searches.add(readReligion()));
    for (Read<Report> render : List.<Read<Report>>of(json::writeValueAsString, Report::toString)) {
      render.from(harmless);
      assertDoesNotRaise(() -> {});
      render.from(report);
      assertRaises(() -> {});
      Custody.forgetKept();
    }
  }

  @Test
  void toAddInNoZoneIsNoRead() throws Exception {
    List<String> notes = new ArrayList<>();
    try (Scope request = enforcer.enter("home")) {
      notes.add(readReligion());
    }
    notes.add("started");
    assertDoesNotRaise(() -> {});
    assertRaises(() -> assertThat(notes.get(0)).isEqualTo("a faith"));
  }
}
